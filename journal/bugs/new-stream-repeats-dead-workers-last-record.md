# A new stream that begins without a dead shard can later repeat the last versions that a client had already seen elsewhere

- State: open
- Kind: reads
- Found by: a reading of a fix
- Test: `UpdateStreamTest.norDoesItBringTheLastRecordThatADeadWorkerHadCommitted`

It came with [the fix for skipped records](new-stream-skips-records-in-flight.md), which was the worse bug. It takes a shard that has lost its majority and its worker, so five or more nodes with three copies.
A client that resumes by its cursor is not affected.

Nothing in the log tells whether the dead worker had committed its last records, up to three of them. The stream gives them, since they may be new.

**No track goes back any more.** Given one by one, the first of three records could show a version below one that the client had seen. They are now given as one, with only each
track's last version and the reports of all (`LostShardStreamTest.aNewStreamGivesNoVersionBelowOneThatADeadWorkerMayHaveShown`).

**That last version, and those reports, can still be a repeat.** The test of this bug and the test of the skipped records build the same log, and ask for opposite answers, so
no reader can pass both. The log itself must say more. A node could show a commit only once the next record is committed too, which costs every update one more commit
wherever a shard can fail alone. Or a new leader could note which records it found on a majority, which it can know only if all the replicas return. Neither was built.
