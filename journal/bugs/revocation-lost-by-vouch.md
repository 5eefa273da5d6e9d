# After a vouch for old disks, a revoked token would have worked again even though a node had kept the revocation

- State: fixed
- Kind: access
- Found by: a review of the fix for the frozen controller
- Test: `StateKeeperTest.revocationsThatARewoundControllerLacksAreKeptUntilItHasThemAgain`

A node that [returns after a vouch](controller-frozen-after-vouch.md) takes the controller's state whole, and that may lack revocations which only this node has.
It now gives them to the controller again, and keeps its old `cluster.state` until they are committed. The token works from the vouch until that node returns.
