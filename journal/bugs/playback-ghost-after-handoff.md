# Playback showed a track in a box that it had left minutes before, if it had changed shard there

- State: fixed
- Kind: reads
- Found by: an independent test of the fix to playback
- Test: `PlaybackTest.aTrackThatChangedShardInTheBoxAndWentFarAwayIsNotShownThere`

This came with [that fix](playback-drops-ship-ended-later.md), and was never released. A shard skips the earlier minutes of a track that the minute before
the span places. It also counted a track that lay far from the box, of which it then said nothing. The old shard's last point in the box thus stood.

Only a point in or near the box now places a track. The test of random ships had missed it, since none went more than 3 km from the box.
