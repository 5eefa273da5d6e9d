# A backup left out the audit log, the holds and the last known positions

- State: fixed
- Kind: data
- Found by: an independent test of backups and upgrades
- Test: `BackupTest.aNewClusterHasAllThatTheDestroyedOneHad`

They were missing from the list of tables. They are now [listed apart](backup-unrestorable-after-going-back.md), so that 0.12.0 can
still restore the rest. Who holds a sector is left out on purpose: those sessions do not outlive the cluster.
