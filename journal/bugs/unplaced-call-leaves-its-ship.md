# After a silent shard, the alert of a call with no position was moved to a namesake

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AlertDeskTest.norDoesItsCallTakeTheAlertOfOneWithNoPosition`

[A fix](call-stays-on-calm-namesake.md) caused it. The namesake's call had given the alert its only position, so all its calls seemed to be from there. A case now remembers a call with none, and then stays.
