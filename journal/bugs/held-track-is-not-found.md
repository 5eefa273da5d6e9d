# Past retention, a held track gives 404, and search can miss its ship

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.aHeldTrackIsFoundThoughItsEndHasExpired`

An update from before a gap was discarded unless it was final, since it may not be the track's newest. Giving such a track as ended, with
the last version that is kept, was tried and undone. A track went from version 445 back to 78, and a silent one was ended and then live.

Now only a track from the expired time is given as ended, and only if three whole hours of history since have no update of it. It gets the
highest version. [Its true end is not kept](expired-merge-reads-as-end.md).
The test's retention went from one hour to three; the product's least is a day.
