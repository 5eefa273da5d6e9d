# An earlier release's `restore` reported success, and the cluster claimed none of the backup

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `BackupTest.aNewClusterHasAllThatTheDestroyedOneHad`

A restore begins by marking all the past as a gap, and the command lifts that at its end. That of 0.6.0 has no such step. Those of 0.7.0 and 0.8.0 have it, but do not say with each
part when the backup was made, which its index of ended tracks needs.

The cluster now refuses any part that comes without `backup_time`, and says which command to run. Nothing has been loaded by then, so any backup can still be restored. Refusing at
the first request was the other choice. It would have shut out the command of 0.9.0, which works, since that request is the same in all releases.
