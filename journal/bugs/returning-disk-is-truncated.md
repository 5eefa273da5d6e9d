# A disk that returns after a vouch is cut back if it has no checkpoint in the lost stretch

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ReturningDiskTest.entriesThatNoCheckpointShowsToBeCommittedAreKept`

The last copy of 300 saved observations was truncated like any uncommitted tail. The cause and the fix are in [returning-replica-not-set-aside](returning-replica-not-set-aside.md).
