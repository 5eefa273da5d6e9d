# With over sixteen shards, each move of a cell stalls a node's screens

- State: fixed
- Kind: stalls
- Found by: [a trial of more shards](../national-worst-seconds.md#what-failed)
- Test: `TileTableTest.aBoxNeedsTheShardsOfItsOwnTracksAsTheyAreNow`

**How it showed.** The national service with eighteen shards kept its screens waiting up to 10 s, while the stream took under 1 s. On three small nodes, one round of the views took 2.2 s.

**The cause.** With that many shards, a view follows only those that it needs. After any move of a cell, each of hundreds of views looked at every track in its box to find them.

**The fix.** A tile's shards are found once for all views. Only a tile on a box's edge that has some further shard is looked at again.

**The result.** In two alternating pairs with 2,000 screens and no zones, the worst 10 s p99 to a screen from second 10 fell from 1,263 and 863 ms to 543 and 507, and that search from 3.4 and 2.2% of all CPU to 0.7 and 0.8.
The first 10 s still take over 3 s to a screen, and the runs with zones were not repeated. The test shows only that the answers stay right, since the time is not counted anywhere.
