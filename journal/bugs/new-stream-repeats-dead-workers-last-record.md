# A new stream that begins without a dead shard can later repeat the last versions that a client had already seen elsewhere

- State: fixed
- Kind: reads
- Found by: a reading of a fix
- Test: `UpdateStreamTest.norDoesItBringTheLastRecordThatADeadWorkerHadCommitted`, `LostShardStreamTest.aNewStreamGivesNoVersionThatADeadWorkerMayHaveShown`

It came with [the fix for skipped records](new-stream-skips-records-in-flight.md). Nothing in the log tells whether a worker had committed its last records, so the stream gave them, in case they were new.

It now gives them only if their worker is alive and says that it had not. See [How a missing shard joins a stream](../joining-a-stream.md#updates).
