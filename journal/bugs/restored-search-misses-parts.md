# After a restore, a ship that was live at the backup is not found by a part of its identity or id

- State: open
- Kind: reads
- Found by: the outside audit
- Test: `RestoredSearchTest.aTrackThatWasLiveAtTheBackupMatchesAPartOfItsIdentity`

The whole identity finds it, and so do the ten best names. The empty reply has no `searched_from`, so it claims to be complete.

Parts are matched against each minute's list of [the tracks that left the screens](search-misses-ended-tracks.md). No update ends a restored track, so none is listed.

No fix has been tried. Listing every track of every restored minute would make each search read millions. Only a track's last minute should list it, and
a restore gets one minute at a time.
