# With no archive, a shard's closed alerts beyond 20,000 are lost, and beyond 60,000 also to a webhook that was down

- State: open
- Kind: data
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.withNoArchiveEveryAlertArrives`

They are only in the node's log. Posts, reads of the past and incidents state the gap. [More are kept for a receiver that is down](webhook-loses-closed-alerts-without-archive.md), but a dead one must not grow a shard without bound; a fix needs them in the shards' history on disk.
