# After a ship was merged into a silent track, the counts by sensor lacked its later reports

- State: fixed
- Kind: reads
- Found by: a reading of the code
- Test: `HistoryTest.aSilentTrackCountsAllTheReportsOfOneThatIsMergedIntoIt`

The counts covered the trail's span, which ends at the track's own time. A supervisor can merge a track that is still reported into one that is minutes older.
They now go on for as long as a track can be silent, unless `to` ends them.

It was shown in a test of history alone. On running nodes, the only corrected track with low counts had [changed shard unseen](sensor-counts-low-after-early-handoff.md).
