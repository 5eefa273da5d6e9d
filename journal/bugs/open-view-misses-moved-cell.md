# With over 16 shards and no controller, the ships of a cell that had moved left an open view, with no warning

- State: fixed
- Kind: reads
- Found by: reading the code, in an independent test of the replicas
- Test: `ReadTest.inALargeClusterAnOpenViewFollowsACellThatMovesUnknownToTheNode`

A view looked at the shards' own cell maps only while it started. After that it relied on the controller's map, which stands still if the controller is lost amid a move.
An open view now looks again whenever a shard that it follows changes its map. An independent test then showed it on seven nodes: all 25 ships left the view, whose frames stayed fresh.

**What failed.** The first fix kept every shard that a map had ever named. Until the cell arrives, its receiver's map names an owner of long ago, and in that test this one was down. The view had its ships, but called itself stale for good. Such a shard is now dropped again.
