# With no archive, a shard's closed alerts beyond 20,000 are lost, also to a webhook that was down

- State: open
- Kind: data
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.withNoArchiveEveryAlertArrives`

They are only in the node's log. Posts, reads of the past and incidents state the gap. Keeping them for the receiver would let a dead one grow a shard without bound; a fix needs them in the shards' history on disk.
