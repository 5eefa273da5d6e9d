# A new update stream gets 503 while any one shard has no majority

- State: fixed
- Kind: stalls
- Found by: a review of the documents
- Test: `UpdateStreamTest.aShardThatWasDownJoinsANewStreamWithAllThatIsNewAndNothingThatIsOld`

A new stream must begin after all that any client has seen, and no node can tell where that is in the dead shard's log. Its last known commit may be
too early, and a barrier on its return too late.

The cursor now holds the last known place, and a time between the request and its answer. When the shard returns, the stream passes over its commits from
before that time. The place is raised to all that the other shards depend on, so commits that were lost with the shard
[hold up](c2-dead-shard-holds-back-streams.md) no new stream. Until the shard joins, JSON cursor lines name it in `missing_shards`.

It still gets 503 if the shard is only out of this node's reach, since another node will do better, or if the node can learn of no commit of it at all.
Trails and playback keep their 503 too: any track may have been on that shard, so an answer would be less than was asked.

**The cost.** Such a stream begins after 3 s. Cursors have a new version, and the old ones are still read.
