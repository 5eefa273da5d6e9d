# Many thousands of rules over one place can stall its shard, or fill its heap

- State: fixed
- Kind: stalls
- Found by: a review of the code
- Test: `RuleAlertsTest.oneShipsUpdateUnderThousandsOfRulesKeepsToTheBudget`, `RuleAlertsTest.theWatchIsToldOnceOfRulesThatFindNoRoom`

The budget was checked between tracks, so one track's way was judged by all its rules in one step. Nothing bounded a shard's holds but its tracks times their rules.

An update is now judged over as many steps as it needs, and its row says how far that has got (`Progress`). `Quota` bounds the holds of a track and of a shard, and the bearings that are kept. A rule that finds no room does not judge that track, and an alert says so.
Most such rules are [refused when they are put](crowded-rules-are-accepted.md).
