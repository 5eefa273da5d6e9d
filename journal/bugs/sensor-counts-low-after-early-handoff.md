# A track's counts by sensor lacked the reports that it had had on another shard before it was first shown

- State: fixed
- Kind: reads
- Found by: a reading of the code
- Test: `HistoryTest.reportsCountAlsoIfTheirTrackChangesShardBeforeItIsFirstShown`

History counts the reports of a track that has not been shown in `EarlyReports`, and forgot them when it left the shard, since most such tracks are clutter.
Under 0.8.0, 6 of 1,070 tracks in a run of the audit's scenes lacked 2 to 14 reports. All six had changed shard, and a supervisor had corrected one.

The old shard now keeps the counts in a chunk with no update, which only the sum by sensor reads. The first plan was to carry them in the handoff, but the tracker
does not have them. It costs one small chunk for each such handoff. The early counts also stopped at 16 sensors, and now take as many as the later ones.

After the fix, a shorter run with cell moves and corrections had exact counts on all 1,041 tracks.
