# Tracks that have over 32 MiB of alerts and notes between them cannot change shard in one step

- State: open
- Kind: stalls
- Found by: a review of the code
- Test: `TablesTest.soDoesOneTrackThatHasThemAll`

A track's rows leave in the same record as the track. A move of cells is sliced, but not within one place, and tracks that sail over an edge together are not. It takes about 340 alerts with 100 full notes each.
The step then fails. The alerts would have to follow their track in later records, as rows without a track do.
