# A stream that began without a shard never got the reports that were in flight there, though they were saved later

- State: fixed
- Kind: reads
- Found by: an independent test of the streams
- Test: `UpdateStreamTest.aShardThatWasDownJoinsANewStreamWithAllThatIsNewAndNothingThatIsOld`

With a shard's followers paused, new streams lacked 3 to 10 saved reports. It came with [the fix](c2-new-stream-refused-beside-dead-shard.md) that lets such a stream begin.

The stream passed over that shard's commits from before its own start, by their log time. But a record is dated when it is cut, and can wait out the outage.
Now such a record is given if its worker says that it had not committed it. See [How a missing shard joins a stream](../joining-a-stream.md#updates).
