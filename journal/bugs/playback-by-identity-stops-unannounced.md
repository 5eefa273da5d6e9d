# A playback by identity can leave out tracks beyond 1,000 a quarter of an hour, and not say so

- State: open
- Kind: reads
- Found by: a review of the records
- Test: none, since 1,100 live tracks of one identity all came back in a model. Tracks that end were not tried

This is what is left of [the lists that were cut in silence](lists-are-cut-in-silence.md). `AreaScan` takes at most 1,000 tracks of an identity from the index of each quarter of an hour, and nothing in the reply tells that there were more.
It takes an identity that very many tracks share. It is known from the code, and has not been seen.
