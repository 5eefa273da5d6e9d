# A playback by identity can leave out tracks beyond 1,000 a quarter of an hour, and not say so

- State: open
- Kind: reads
- Found by: a review of the records
- Test: `PlaybackTest.aPlaybackByIdentityHasAllItsTracksOrSaysThatItDoesNot`

This is what is left of [the lists that were cut in silence](lists-are-cut-in-silence.md). `AreaScan` takes at most 1,000 tracks of an identity from the index of each quarter of an hour, and nothing in the reply tells that there were more.
It takes an identity that very many tracks share. In the test, 1,200 of 2,000 come back. With 1,100 all do, probably since tracks are read in whole blocks.
