# On a link so narrow that one shard's part of a view takes over 10 s to cross, the view never gets that shard

- State: open
- Kind: stalls
- Found by: reading the code
- Test: `AreaViewTest.aSnapshotThatTakesElevenSecondsFillsItsAreaInTheEnd`

It is what remains of [a slow snapshot's being thrown away](slow-snapshot-never-fills-an-area.md). It takes about 14,000 tracks of one shard in the box for each Mbit/s that the link has to spare, on a node with no copy of that shard.
The view names the shard in `stale_shards`, and open views go on. It was shown only in the model of a cluster.

The mirror takes no snapshot that is over 10 s old, since that might bring back a track whose tombstone has expired. Asking for a large area in parts would mend it, and has not been tried.
