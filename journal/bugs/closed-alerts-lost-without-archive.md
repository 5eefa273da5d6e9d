# With no archive, a shard's closed alerts beyond 20,000 are lost, and beyond 60,000 also to a webhook that was down

- State: fixed
- Kind: data
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.withNoArchiveEveryAlertArrives`

They were only in the node's log. They now go to the same [overflow](own-deeds-pushed-out-without-archive.md) as deeds, 500 or more at a time, before their shard drops them.
That replaces the rule that kept more for a webhook. By default there is room for about seven million of rules, and as many others. Beyond that the oldest expire, as trails do, and the gap is stated.

On three real nodes, 68,600 alerts were closed while a receiver and one node were down. With another node then wiped, the receiver and a read of the past got them all, and so did a read of a restored cluster.
Alerts that overflowed while an archive failed stay on the nodes' disks.
