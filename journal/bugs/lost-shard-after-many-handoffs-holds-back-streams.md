# A shard that is lost just after it gave away over 200 tracks still holds back other shards in an open stream

- State: fixed
- Kind: stalls
- Found by: a review of the documents
- Test: `LostShardStreamTest.aShardThatIsLostWithManyHandoffsHoldsUpNoOther`, `LostShardStreamTest.aShortCursorResumesAnywhereHoweverManyTracksAreHeld`

It was what was left of [the bug for any handoff](c2-dead-shard-holds-back-streams.md). A stream kept the ids of the tracks that it held back in its cursor, which must fit an address.

Beyond 200, the cursor now [names the commits that adopted them](../joining-a-stream.md#tracks-that-wait-for-a-lost-shard). A stream that resumes from it waits until some replica of those commits' shards answers.
0.10.0 cannot read such a cursor, so the old limit holds until the cluster is finalized. This was tested on simulated nodes.
