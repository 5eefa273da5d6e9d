# What is edited between a start from old disks and the next backup is restored as it was before

- State: fixed
- Kind: data
- Found by: a reading of the backups
- Test: `BackupRunTest.anEditBetweenARewindAndTheNextRunIsWhatIsRestored`, `RestoredAlertsTest.aBackupCanTellThatACallHasJoinedAnAlertSinceSomeTime`

A backup [keeps the rows that a rewind cost](backup-forgets-notes-and-zones-after-rewind.md), but rows had no versions, so one that was edited or deleted just after the rewind looked lost too.
The controller's state now notes the version at which each zone, sector, note and hold last changed (`Edits`), and a backup's listing has those.
Likewise, a lost close is no longer restored if a call has joined the alert since.

**It costs** 26 characters for each row, up to 3 MB. The last 60,000 rows that changed are known, or 5,000 before `finalize`.
