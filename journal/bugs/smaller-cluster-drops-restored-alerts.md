# A restore into a cluster with fewer shards succeeds, and then deletes the closed alerts beyond 20,000 a shard

- State: open
- Kind: data
- Found by: an independent test of backups and upgrades
- Test: `WatchTest.allTheClosedAlertsOfALargerClustersBackupAreKept`

Of 22,000 closed alerts from two shards, a cluster of one shard kept 20,000. Each shard trims to its limit, wherever the alerts came
from. The backup's folder still has them, and so does the new cluster's archive, if it has one.

No fix has been tried yet. `Queries.restore` could mark each case, in an optional section, and `Cases.trimClosed` spare those.
