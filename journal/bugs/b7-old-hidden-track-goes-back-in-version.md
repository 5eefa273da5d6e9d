# A read by id gave an older version than the stream did, for a track that changed shard while hidden and ended under 0.4.0 or earlier

- State: fixed
- Kind: reads
- Found by: an outside audit of an upgrade
- Test: `HistoryTest.aTrackWhoseLastUpdatesAnOldReleaseDidNotStoreDoesNotGoBackInVersion`

Those releases never stored the track's last updates, so its true last version is in no store.

Their rows lack `FLAG_WAS_SHOWN`. If a track's newest stored update is such a row, hidden and not final, a read by id now gives 404 and names the cause. Playback still
has its trail. A track that is merely hidden at an upgrade from those releases gets that answer too, until its next update. An end with a made-up higher version
would have been untrue, and would have made a living track go back at its next update.

A track that was hidden only by its first update on the new shard looks like a live one, and is not told apart.
