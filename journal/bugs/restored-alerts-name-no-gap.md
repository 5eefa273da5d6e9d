# After a restore, lists of alerts and incidents named no gap for the alerts that were lost

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `BackupTest.aNewClusterHasAllThatTheDestroyedOneHad`

`OldAlerts` knew only what its own cluster had dropped. A restore now adds the time since the backup, what the old cluster had dropped or
archived, and all before the backup if its alerts were skipped as damaged. An incident's player showed only the gaps of trails, and now
shows all three kinds (`incident.test.ts`).
