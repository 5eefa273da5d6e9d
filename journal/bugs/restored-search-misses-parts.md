# After a restore, a ship that was live at the backup is not found by a part of its identity or id

- State: fixed
- Kind: reads
- Found by: the outside audit
- Test: `RestoredSearchTest.aTrackThatWasLiveAtTheBackupMatchesAPartOfItsIdentity`

The whole identity finds it, and so do the ten best names. The empty reply has no `searched_from`, so it claims to be complete.

Parts are matched against each minute's list of [the tracks that left the screens](search-misses-ended-tracks.md). No update ends a restored track, so none is listed.

A restore gets one minute at a time, and cannot tell which is a track's last. So it lists each track that is on the screens in the backup's last 11 minutes,
or 32 in distress, under one key for each quarter of an hour. Listing every minute's would have used up a search's 20,000 within hours of a small coast's past.
Each restored chunk seems final, so search now also asks the other shards for a later one. Without that it gave an old version of a track that had changed identity.

**The cost.** A search on a restored cluster reads a key for each such track on each shard that got some of its minutes, until later tracks fill the 20,000.
A cluster that 0.8.0 restored stays as it is; any release's backup gains when it is restored again.
