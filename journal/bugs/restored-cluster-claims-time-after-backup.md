# A restored cluster answers for the time between its backup and the restore as for an empty sea

- State: open
- Kind: reads
- Found by: an independent test of the fix to backups
- Test: `KeptObservationsTest.aRestoredClusterReportsTheTimeSinceItsBackup`

What the old cluster saved after its last backup is lost, and `restore` prints the backup's time. But reads list no gap for that period.

`oldest` lies after the last [gap](backup-with-holes.md). Adding this one would put it after everything in the backup, and a program that reads from
`oldest` on would find nothing of a whole backup. The fix is a kind of gap that is listed and does not move `oldest`. Every shard already has the
backup's time. It was not built.
