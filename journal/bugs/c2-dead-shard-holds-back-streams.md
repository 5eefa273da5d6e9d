# A shard that has lost its majority can hold back other shards in the update stream, and new streams, trails and playback get 503

- State: open
- Kind: stalls
- Found by: a review of the documents
- Test: `UpdateStreamTest.aShardThatIsLostWithItsLastHandoffsHoldsUpNoOther`, `UpdateStreamTest.aNewStreamBeginsWithTheOtherShardsWhileOneHasNoQuorum`, both expected to fail

It takes five or more nodes, and the loss of most copies of one shard. Nothing is lost or wrong meanwhile. Views, partial snapshots, search and
corrections go on, and so does a stream that names the other `shards`.

A stream gives a track's versions in order, so a receiver's commits wait for the sender's. If the sender dies with exactly the replicas that knew of
its last commits, no node can publish those, and the receiver's updates wait until it returns. [The update stream](../update-stream.md) lists two
cures that break other promises. One that would not: a transfer carries the sender's rows that a majority may not yet know of. That is a new format
for transfers and cursors, and was not built.

A new stream must begin after all that any client has seen, and no node can tell where that is in the dead shard's log. A cure would let a cursor say
"from this time" for such a shard. It would also need a way to tell the client that a shard is missing, which the 503 does today. Trails and playback
need the same.
