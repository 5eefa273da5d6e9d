# A read by id gives an older version than the stream did, for a track that changed shard while hidden and ended under 0.4.0 or earlier

- State: open
- Kind: reads
- Found by: an outside audit of an upgrade
- Test: `HistoryTest.aTrackWhoseLastUpdatesAnOldReleaseDidNotStoreDoesNotGoBackInVersion`

Those releases never stored the track's last updates, so its true last version is in no store. Later releases store them, and the case ends when the old
history expires, a week after the upgrade by default.

Two answers would keep the promise. A 404 would also take away the trails of all tracks that are merely hidden at the upgrade. An end with a made-up
higher version would be untrue, and would make a track that is still alive go back at its next update. Neither was built.
