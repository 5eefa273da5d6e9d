# A backup of a cluster that 0.6.0 had restored played the first backup's ships back as shown after it

- State: fixed
- Kind: reads
- Found by: reading the fix of another bug
- Test: `PlaybackTest.andSoTheyDoAfterASecondRestore`

Such a cluster [takes its newest restored update](playback-ghosts-in-upgraded-restored-cluster.md) for the end of those tracks. That takes all shards, so a shard wrote no end
into the chunks that it gave to a backup. Restored again, they were played back as silent for up to 11 minutes, or 32 in distress.

A backup's listing now finds that time, and puts it into the versions of the minutes up to it. The shard writes the end from there. Since the versions are new,
a folder that 0.9.0 began is mended by its next run. A cluster that has been restored from an unmended folder stays as it is.

It was run on real processes, through 0.6.0, a backup by 0.9.0 and one by this release.
