# A restored cluster with an archive claimed to be whole for minutes that had expired before its backup

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.whatHadExpiredBeforeARestoredBackupStaysAGap`

That time counted as dropped by the replica, for which an archive is taken to make up. It is now also noted as never kept.
