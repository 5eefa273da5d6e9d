# An ended track could return to views when the shard that it had left came back from an outage

- State: fixed
- Kind: reads
- Found by: a reading of the code
- Test: `TileTableTest.aShardThatWasAwayDoesNotBringBackATrackThatItHadSentAndThatHasEnded`

A shard's snapshot lists the transfers that it has no receipt for. A node knew what the receiver had consumed only as of the receiver's own snapshot, and a tombstone
lasts 40 s at most. The node now also asks the receiver's last commit. It was shown in a test of the table, and not on a cluster.
