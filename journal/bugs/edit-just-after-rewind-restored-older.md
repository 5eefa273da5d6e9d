# What is edited between a start from old disks and the next backup is restored as it was before

- State: open
- Kind: data
- Found by: a reading of the backups
- Test: `BackupRunTest.anEditBetweenARewindAndTheNextRunIsWhatIsRestored`

A backup [keeps the rows that a rewind cost](backup-forgets-notes-and-zones-after-rewind.md), but rows have no versions, so one that was
edited or deleted just after the rewind looks lost too. The run names it, the folder has both, and putting it again mends it. Likewise,
a lost close is restored although a new call of the same kind may have joined the reopened alert.
