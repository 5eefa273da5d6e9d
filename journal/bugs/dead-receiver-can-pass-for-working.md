# A ship whose receiver died before a `dark` rule was put is now and then called dark

- State: open
- Kind: rules
- Found by: a review of the records
- Test: `FormerlyTest.rulesAreToldOnlyOfTheReceiversThatHeardHer`

This is what is left of [the ship that was silent before the rule](dark-misses-ship-silent-before-rule.md). For such a ship, the rule asks the tracker which sensors have heard her. That keeps one bit for each, and two sensors share a bit one time in 64.
A working receiver then stands in for the dead one. No fix has been tried.
