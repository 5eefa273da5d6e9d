# After a second restore, playback showed the first backup's ships as live again

- State: fixed
- Kind: reads
- Found by: an independent test of restores
- Test: `PlaybackTest.afterASecondRestoreTheFirstBackupsTracksStayEndedAndBothOutagesAreListed`

A shard knows only the time of the backup that it came from, and its own backup copied restored chunks as if they were live.

A backup now writes the end into each restored chunk that it copies, as a last phase. A list of all earlier backups' times was the first plan, but
times cannot tell which cluster a track belonged to: a backup can hold tracks that began after its time.
