# Adding nodes to a cluster that is short of CPU can delay reports by over 3 s

- State: open
- Kind: overload
- Found by: a study of the limits
- Test: none, since it takes real nodes that are cold and overloaded

Adding three nodes to three overloaded ones took p99 to 3.7 s. The late seconds are those in which a loaded worker is handed over.
The handovers that growth made needlessly are gone (`PlacementTest.newNodesGetNoLoadedWorkersWhileTheirOwnShardsAreStillToCome`). A worker is still handed over when its node gives up that shard's copy.
[The journal](../slow-nodes.md#adding-nodes) has the runs.
