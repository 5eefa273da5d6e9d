# A stream of alerts that began while a shard was missing gives some versions twice

- State: open
- Kind: reads
- Found by: a review of the documents
- Test: `AlertPictureTest.aStreamThatBeginsWithoutAShardGivesNoVersionTwice`

The stream should give every version once. Its cursor has no place in the log of a shard that was missing from the list, so when that shard returns, the stream
[gives the whole list again](../alert-stream.md). No alert is lost and no version goes back. A client that acts on each line, as by paging someone, must drop the versions that it has had.
The versions that the returning shard published before that list are not given.

A fix would leave out of that list each version that the cursor's places in the other shards cover, unless it was on its way from or to the missing one.
