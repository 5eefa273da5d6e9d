# After the controller's disks go back in time, a returning node honours a revoked token, or makes the cluster lose new tokens and names

- State: fixed
- Kind: access
- Found by: an independent test of the core
- Test: `ControllerTest.soItDoesAfterAllReplicasHaveStartedFromOldDisks`

**How it showed.** The controller's three nodes booted from snapshots, and a fourth stayed away. A token was then revoked and another issued. When the fourth returned with a lower version of the cluster's state, it added the new entries
to its lost ones, and honoured the revoked token for good. With a higher version, all nodes took its state, and lost the new token.

**The cause.** The version [leapt only after a vouch](controller-frozen-after-vouch.md) for the controller's log. But a log whose replicas are all heard opens without one, so the same versions were given out twice.

**The fix.** Only a restart or a vouch can rewind a log. So a replica leaps the version the first time that it leads after its start, and again in each new era. The version's high bits are then the second on the cluster's clock,
since the lost stretch may have had leaps of its own. If the clock is behind the last leap, it leaps by 16 million changes.

**What it costs.** The whole state is logged once, and fetched by each node, when a replica first leads the controller after its start.
