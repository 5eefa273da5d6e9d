# After a start from old disks, the next backup erased cancellations, acknowledgements, deletions and last known positions

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.whatWasDeletedBeforeARewindStaysSoUntilItIsPutAgain`, `BackupRunTest.aSecondAndDeeperRewindBringsBackNoOlderRow`, `BackupRunTest.theNewerOfTwoLastKnownPositionsStays`

[The first fix](backup-forgets-notes-and-zones-after-rewind.md) kept only some tables, and of an alert only its close and notes. A second, deeper rewind also replaced the kept row with an older one.

A backup now keeps them all. From level 3 it [knows every edit](edit-just-after-rewind-restored-older.md), so a row that appears with none is one that a rewind revived, and is left out.
[The time before `finalize`](revived-rows-before-finalize.md) and [shelvings](backup-forgets-shelving.md) have files of their own.
