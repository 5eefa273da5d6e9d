# Playback of a restored cluster showed the backup's ships as live for ten minutes after it

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `PlaybackTest.theTracksOfABackupAreShownUntilItsTimeAndNoLonger`

No update ever ended those tracks. A restore now gives every shard the backup's time, and playback ends each restored track then. A cluster does not
know that time for a restore by a release before 0.7.0. A [second restore](twice-restored-playback-shows-ghosts.md) keeps it.
