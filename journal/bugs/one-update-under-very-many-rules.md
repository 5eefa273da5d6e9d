# Many thousands of rules over one place can stall its shard, or fill its heap

- State: open
- Kind: stalls
- Found by: a review of the code
- Test: `RuleAlertsTest.oneShipsUpdateUnderThousandsOfRulesKeepsToTheBudget`

The budget is checked between tracks, so one track's way is judged by all its rules in one step, in a time that grows with the square of their number. Nothing bounds a shard's holds but its tracks times their rules.
Rules that overlap so deeply should be refused when they are put. Counting them by their zones' boxes would also refuse sound sets, such as many long cables.
