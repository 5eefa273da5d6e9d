# A cluster with more shards wrote into another's archive, and made it unreadable

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `ArchiveTest.anotherClustersArchiveAndAStoreThatOverwritesAreRefused`

A worker checked only its own shard's manifest. One that has none now checks them all. The refusal names the folder of the other cluster's manifests, so an archive that was spoilt can be mended by deleting that.
