# A restored audit log did not say that it lacked deeds

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `BackupTest.aNewClusterHasAllThatTheDestroyedOneHad`

It had none of the deeds that the old cluster had archived, or had logged after the backup, and no `dropped_until`.
A restore now sets that to its own time, since nobody knows for how long the old cluster went on.
