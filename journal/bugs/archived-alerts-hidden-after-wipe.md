# After a shard was wiped, its closed alerts in the archive were never read

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `OldAlertsTest.aWipedShardsAlertsComeFromTheArchiveOrLieInAGap`

The archive was asked only if the shards looked crowded. It is now always asked. If it fails, the reply has `gaps`, or is refused if alerts of the span are known to be there alone.
The observations and trails that a shard loses with its disks are now a gap in its manifest.
