# A restored cluster answered for the time between its backup and the restore as for an empty sea

- State: fixed
- Kind: reads
- Found by: an independent test of the fix to backups
- Test: `KeptObservationsTest.aRestoredClusterReportsTheTimeSinceItsBackup`

What the old cluster saved after its last backup is lost, but reads listed no gap for that period.

`oldest` lies after the last [gap](backup-with-holes.md). An ordinary gap would have put it after everything in the backup, and a program that reads from
`oldest` on would have found nothing. So this is a kind of its own, an outage: reads list it under `gaps`, and it does not move `oldest`. The console and
`export` name it, and later backups carry it on. Checkpoints and manifests gain the list at their ends. A restore by 0.7.0 or earlier noted none.
