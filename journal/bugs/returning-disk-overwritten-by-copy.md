# A disk that returns after a vouch is overwritten once the others' logs have been cut

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ReturningDiskTest.aCopyFromTheLeaderOverwritesNothing`

A copy of the leader's checkpoint replaced the last copy of about 3,000 saved observations. With a damaged checkpoint, they went with `damaged/` instead.
The cause and the fix are in [returning-replica-not-set-aside](returning-replica-not-set-aside.md).
