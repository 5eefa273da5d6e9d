# A restore into a cluster with fewer shards succeeded, and then deleted the closed alerts beyond 20,000 a shard

- State: fixed
- Kind: data
- Found by: an independent test of backups and upgrades
- Test: `WatchTest.allTheClosedAlertsOfALargerClustersBackupAreKept`

Of 22,000 closed alerts from two shards, a cluster of one shard kept 20,000. Each shard trimmed to its limit, wherever the alerts came
from.

An alert that is restored closed is now marked, and never trimmed. That costs a shard the memory of its share of the backup for good.
Refusing the restore would have left no way to recover onto fewer machines.
