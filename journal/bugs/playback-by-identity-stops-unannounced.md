# A playback by identity could leave out tracks beyond 1,000 a quarter of an hour, and not say so

- State: fixed
- Kind: reads
- Found by: a review of the records
- Test: `PlaybackTest.aPlaybackByIdentityHasAllItsTracksOrSaysThatItDoesNot`

This was left of [the lists that were cut in silence](lists-are-cut-in-silence.md). `AreaScan` took at most 1,000 tracks of an identity from the index of each quarter of an hour. In the test, 1,200 of 2,000 came back.

Where the index has that many, the scan now goes by the box instead. That finds them all, and has a bound that the reply tells of.
