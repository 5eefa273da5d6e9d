# A shard that is lost just after it gave away over 200 tracks still holds back other shards in an open stream

- State: open
- Kind: stalls
- Found by: a review of the documents
- Test: `LostShardStreamTest.aShardThatIsLostWithManyHandoffsHoldsUpNoOther`

It is what is left of [the bug for any handoff](c2-dead-shard-holds-back-streams.md), and a move of cells is enough. A stream holds back the tracks that came from a lost shard, and keeps their ids in its cursor.
That must fit an address, so a commit that would bring more than 200 waits, and in time the other shards wait for it. Nothing is lost or wrong meanwhile.

The cursor could name the commits that adopted those tracks, in place of their ids, and a resumed stream could read the ids from there. That was not tried.
