# Past retention, a held track gave 404, and search could miss its ship

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.aHeldTrackIsFoundThoughItsEndHasExpired`

An update from before a gap was discarded unless it was final, since it may not be the track's newest. Such a track is now given as ended, with the last version that is kept, as a restored one is.
