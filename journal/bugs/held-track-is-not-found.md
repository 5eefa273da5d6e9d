# Past retention, a held track gives 404, and search can miss its ship

- State: open
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.aHeldTrackIsFoundThoughItsEndHasExpired`

An update from before a gap was discarded unless it was final, since it may not be the track's newest. Giving such a track as ended, with the last version that is kept, was tried and undone. An independent test saw a track go from version 445 back to 78, and a silent one given as ended and then as live.
