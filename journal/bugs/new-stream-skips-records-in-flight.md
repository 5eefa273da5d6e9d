# A stream that began without a shard never got the reports that were in flight there, though they were saved later

- State: fixed
- Kind: reads
- Found by: an independent test of the streams
- Test: `UpdateStreamTest.aShardThatWasDownJoinsANewStreamWithAllThatIsNewAndNothingThatIsOld`

With a shard's followers paused, new streams lacked 3 to 10 saved reports. It came with [the fix](c2-new-stream-refused-beside-dead-shard.md) that lets such a stream begin.

The stream passed over that shard's commits from before its own start, by their log time. But a record is dated when it is cut, and can wait out the outage.
Now a record is passed over only if a later one, also from before the start, shows that it was committed by then. Each record says whether it was cut before the last was committed.

**The cost.** If the shard's worker died too, nothing tells whether it had committed its last record. The stream gives it, so it can begin with a version that a client saw
on that node. If the worker was under such load that its records overlapped, that can be its last three. Updates that depend on those wait until the shard commits again.
