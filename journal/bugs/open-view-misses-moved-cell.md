# With over 16 shards and no controller, the ships of a cell that had moved left an open view, with no warning

- State: fixed
- Kind: reads
- Found by: reading the code, in an independent test of the replicas
- Test: `ReadTest.inALargeClusterAnOpenViewFollowsACellThatMovesUnknownToTheNode`

A view looked at the shards' own cell maps only while it started. After that it relied on the controller's map, which stands still if the controller is lost amid a move.
An open view now looks again whenever a shard that it follows changes its map. It was shown in the model of a cluster, and not on real processes.
