# With no archive, a webhook that was down never gets a shard's closed alerts beyond 20,000

- State: fixed
- Kind: data
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.withNoArchiveAShardKeepsAnAlertUntilItHasArrived`

A shard dropped them whether or not they had been delivered. It now keeps those that a webhook is owed, as it does while an archive fails, [up to 40,000 more](closed-alerts-lost-without-archive.md).
