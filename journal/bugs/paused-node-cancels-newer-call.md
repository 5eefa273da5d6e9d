# A node that wakes from a pause dates a waiting cancellation as new, and ends a later alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `AlertsTest.aCancellationWithNoTimeIsRefusedAndHoldsUpNoOtherEntry`

An entry with no `time` was dated when the node read it. A node that had stood still at first answered 503 to such a cancellation. Now [every node refuses it](network-delays-undated-cancellation.md).
