# If one node died and another restarted as shards were added, a shard never started, and reads got 503

- State: fixed
- Kind: stalls
- Found by: an independent test of disks and clocks
- Test: `MoveTest.aNodeKnowsALogToBeNewThoughItHasRestartedButNotOnceItHasRebootedOrHeldIt`

Only the running process knew which logs had been made since it started. That number is now kept beside the progress marks (`NewLogs`), so it lasts until a reboot.
A cluster's first shards count as new in the same way.

The data folder would not do, since it may be an old copy. Nor would a list of founders in the placement, which cannot show that a founder has not since been wiped.
A member that has rebooted waits for its peers, [as in any log](h2-power-cut-needs-a-vouch.md).
