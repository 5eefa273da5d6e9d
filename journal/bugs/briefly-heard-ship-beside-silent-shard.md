# A ship that is heard too briefly to be confirmed raises no alert while a shard runs 0.12.0, or is away for two minutes

- State: open
- Kind: rules
- Found by: an independent test of the fixes of the rules
- Test: `RuleAlertsTest.butATrueShipIsCalled`

That shard may have her true track. Judging her all the same was tried, and [raised alarms for false fixes](false-fixes-raise-alarm-in-mixed-cluster.md).
