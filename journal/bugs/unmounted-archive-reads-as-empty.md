# A node that started without its archive's mount answered that the past was empty

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.anEmptyMountPointOrAShardWithNoManifestIsNotReadAsEmpty`

Only writers asked the registry which shards had begun the archive. `Archive` now does for every use, and every node notes them. A reader with no cluster refuses a shard that has packs but no manifest.
