# Playback was wrong for a track that changed its look on another shard, and came back within the minute

- State: fixed
- Kind: reads
- Found by: the audit
- Test: `PlaybackTest.aTrackThatIsHiddenOnAnotherShardAndComesBackWithinAMinuteWasShownBeforeAndAfter`

A new track was live on one shard for 17 s, unconfirmed on a second, and then live on the first again. Playback lacked the first 17 s. In the test it also showed the track while that was hidden.

The first shard saw no change, so its minute had one phase, with the time of its first point and the version of its last update. Phases are put in order by version, which left that time after the second shard's changes.
Now it dates the phase in which it falls. Only reading has changed, so stored history is played back rightly too.
