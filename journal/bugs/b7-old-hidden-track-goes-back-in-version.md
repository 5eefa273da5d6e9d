# A read by id gave an older version than the stream did, for a track that changed shard while hidden and ended under 0.4.0 or earlier

- State: fixed
- Kind: reads
- Found by: an outside audit of an upgrade
- Test: `HistoryTest.aTrackWhoseLastUpdatesAnOldReleaseDidNotStoreDoesNotGoBackInVersion`

Those releases never stored the track's last updates, so its true last version is in no store.

Their rows lack `FLAG_WAS_SHOWN`. If a track's newest stored update is such a row, hidden and not final, a read by id now gives 404 and names the cause. Playback still
has its trail. A track that is merely hidden at an upgrade from those releases gets that answer too, until its next update. An end with a made-up higher version
would have been untrue, and would have made a living track go back at its next update.

The first fix missed a track that was hidden only by its first update on the new shard, since its last stored row is live. Its test had lost its force too: it had one
kind of row, and would have passed if no old track could be read at all. It now has both kinds, and a live track that must still be found. For a live row without the
flag, a read asks the picture, and answers only if that has no later version of the track and has not lost it. Search now leaves out the hidden rows too.

The test that first showed the bug gave the old shard's row the flag and the new shard's none. No release writes that, so it was not brought back.
This second fix was not run on data from 0.4.0 that has such a track.
