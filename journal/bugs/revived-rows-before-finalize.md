# Until an upgrade from 0.12.0 is finalized, a backup takes in a deleted zone or note that old disks have brought back

- State: fixed
- Kind: data
- Found by: a review of the fix for revived rows
- Test: `BackupRunTest.whatWasDeletedBeforeARewindStaysSoUntilItIsPutAgain`

The backup then has what the running cluster has. [From level 3](backup-forgets-cancellation-after-rewind.md), a row that appears with no edit is left out. Before that a node of 0.12.0 may have put it, and notes no edits.

No fix has been tried. Left to try: the folder keeps a hash of each row that it saw deleted.

**Fixed in 0.14.0.** No node runs below level 3 any more, and from that level on every edit is noted.
