# With over 16 shards, a read lacked a moved cell's tracks until the node learnt of the move

- State: fixed
- Kind: reads
- Found by: a review of the documents
- Test: `ReadTest.inALargeClusterASmallBoxFollowsACellThatHasMovedTwiceUnknownToTheNode`

In a large cluster a box is read only from the shards near it, by the node's cell map, which follows moves by gossip. The read then gave 200 without
the tracks of a cell that had just moved.

A shard's own map says to whom it has given a cell. Snapshots now carry that map, and a read follows each cell from owner to owner until one says that
it has it. Reading all shards was rejected, since every node would then mirror the whole world. With over 16 shards, the views' thread now decodes
each commit's ledger.
