# A stream of alerts that began while a shard was missing gives some versions twice

- State: fixed
- Kind: reads
- Found by: a review of the documents
- Test: `AlertPictureTest.aStreamThatBeginsWithoutAShardGivesNoVersionTwice`, `AlertPictureTest.shardsThatReturnOneByOneBringWhatTheListLackedAndNothingElse`

When the shard returned, the stream gave the whole list again. Until then it also gave an alert again each time that it moved.

It now gives only what the list lacked, and what the shard has published since. See [How a missing shard joins a stream](../joining-a-stream.md#alerts), which also says what is left.
