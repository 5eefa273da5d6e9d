# A held track whose merge has expired is given as ended, at its last kept position

- State: open
- Kind: reads
- Found by: a review of the code
- Test: `ArchiveTest.aHeldTrackIsStillMergedOnceThatHasExpired`

This is what remains of [its 404](held-track-is-not-found.md). A hold keeps a track's last update only if that lies within it. The reply's
version tells such an end from a true one. A fix needs each shard, as a pack expires, to keep the ends of the tracks that any shard holds.
