# A track's counts by sensor lack the reports that it had on another shard before it was first shown

- State: open
- Kind: reads
- Found by: a reading of the code
- Test: `HistoryTest.reportsCountAlsoIfTheirTrackChangesShardBeforeItIsFirstShown`

History counts the reports of a track that has not been shown in `EarlyReports`, and forgets them when it leaves the shard, since most such tracks are clutter.
The observations themselves are kept, with their track. A fix needs the handoff to carry the counts, which the tracker does not have. It has not been tried.
