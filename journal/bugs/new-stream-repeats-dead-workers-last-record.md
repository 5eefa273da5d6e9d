# A new stream that begins without a dead shard can later give versions from it that a client had already seen elsewhere

- State: open
- Kind: reads
- Found by: a reading of a fix
- Test: `UpdateStreamTest.norDoesItBringTheLastRecordThatADeadWorkerHadCommitted`

It came with [the fix for skipped records](new-stream-skips-records-in-flight.md), which was the worse bug. It takes a shard that has lost its majority and its worker, so five or more nodes with three copies.

Nothing in the log tells whether the dead worker had committed its last records, up to three of them. The stream gives them, since they may be new. Within the stream, versions still rise.
A client that resumes by its cursor is not affected. No fix has been tried.
