# A cluster that 0.6.0 had restored played the backup's ships back as shown after the backup

- State: fixed
- Kind: reads
- Found by: an independent test of upgrades
- Test: `PlaybackTest.withoutTheTimeOfABackupItsTracksEndWithItsNewestUpdate`

Releases before 0.7.0 did not keep the backup's time, so nothing ended its tracks. Playback now takes the newest restored update on any shard for that time.

A backup of such a cluster [now has that end too](second-restore-of-old-restore-shows-ghosts.md).
