# If nodes that booted from old disks were restarted while a shard waited for the others, ships could stay on two shards and be misplaced

- State: fixed
- Kind: data
- Found by: an independent test of the fixes
- Test: `ClusterSimulationTest.goesOnWaitingThoughItsNodesAreRestarted`

Three of four nodes booted from old disks, and a shard logged `awaits-shards`. Restarting those nodes ended the wait, since the sign of a reboot was kept only in memory.
All ten ships that had crossed an edge were then over 200 m off, as in [the bug that the wait fixed](track-on-two-shards-after-vouch.md).

A start from unproven disks begins a new era of terms, which is on disk. A worker now waits whenever its era is above that of the shard's last record, and it appends no record until the wait is over.
The replica's own memory of a reboot is gone, as nothing needs it.

We expected that to be all, but the new test still failed in 6 seeds of 40, for [a second cause](ended-track-forgotten-at-restart.md).

**The cost.** None was found. A worker whose own machine has rebooted no longer waits if a peer has outlived the outage.
