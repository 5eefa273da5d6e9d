# One shard without a majority stopped the corrections of all other shards

- State: fixed
- Kind: stalls
- Found by: an independent check of clients' records
- Test: `ReadTest.aTrackOfAHealthyShardIsFoundAtOnceAndDatedByThatShard`

A correction was dated by the stalest shard of a read of the whole world. A dead shard's time stands still, so after 30 s every correction was refused
as late.

It is now dated by the track's own shard. The look-up also no longer waits 2 s for the dead shard once it has found the track.
