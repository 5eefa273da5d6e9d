# A restore reported success for history that the cluster deleted at once

- State: fixed
- Kind: data
- Found by: an independent test of backups and upgrades
- Test: `BackupTest.aNewClusterHasAllThatTheDestroyedOneHad`

Restored history ages by its dates, and nothing compared those, or the backup's size, with the new cluster's retention.

The command now tells the cluster both before it begins, and a cluster that would not keep it all refuses and names the settings.
`--allow-expiry` goes on regardless. An archive's retention counts too. The size is an estimate from the backup's files.

Ageing it from the day of the restore would have needed no option, but keeps data for longer than the operator has allowed.
