# A craft that left the water of a shard with no majority was live twice until the shard returned

- State: fixed
- Kind: picture
- Found by: an outside check under faults
- Test: `StoppedShardTest.aCraftThatLeavesIsLiveOnceAndStaysOnTheScreen`, `GossipTest.aShardIsStoppedWhileItHasNoLeaderButNotInATakeover`

Its old track could not be ended, and the neighbour started another. The new one is now [unconfirmed until the shard is back](../leaving-a-stopped-shard.md).
