# A JSON view that was opened while a shard was down gave 0 as every frame's time

- State: fixed
- Kind: reads
- Found by: an independent check of clients' records
- Test: `ViewTest.aShardWithoutQuorumIsMarkedStaleAndWithheldFromNewScreens`

A JSON view's time stands still until all its shards are confirmed, and it began at 0. It now begins at the last time that the node has heard from the
stalest missing shard. It is still 0 on a node that has heard nothing from that shard.
