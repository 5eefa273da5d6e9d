# After a cluster had lost records, the next backup deleted them from the backup too

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.aVersionGoesOnlyForOneThatHoldsAllOfIt`, `KeptObservationsTest.aLaterVersionOfAnItemHoldsAllOfAnEarlierOneUnlessItsShardLostRecords`

After a wrong vouch, a run replaced each segment and minute by the cluster's shorter one. About 700 of 1,900 observations lost their last copy.

A version now goes only if the new one holds all of it, which `ItemVersions` reads from the contents. Otherwise the manifest lists both, and a restore
loads both. A finished segment's version now includes its size, so a longer one that returns is copied too. Names that the cluster has lost are
carried on, up to three quarters of the registry. Files of items that no manifest names are no longer deleted.

Refusing to run was the other choice. It would leave the newer data without a backup, and one cluster cannot load two folders. Tokens and mutes follow
the cluster, since a lost token looks just like a revoked one.

The manifest has format 2, which 0.6.0 refuses. The first run on an older folder copies its finished segments once more. Where both versions of a
minute are restored, a trail's counts by sensor include both.
