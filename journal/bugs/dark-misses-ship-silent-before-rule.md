# `dark` never called a ship that was already silent when the first such rule was put

- State: fixed
- Kind: rules
- Found by: a review of the defaults
- Test: `EvidenceTest.aShipThatFellSilentBeforeTheFirstRuleIsCalledDarkIfItsReceiverWorks`

Rules note a ship's receiver only while one of them needs it, since that costs work for each fix. For a ship with none, they now ask the tracker, once, which has a bit for each sensor that has heard her.
Two sensors share a bit one time in 64, so a ship whose receiver died before the put can seldom be taken for dark.
