# With no archive, a webhook that was down never gets a shard's closed alerts beyond 20,000

- State: fixed
- Kind: data
- Found by: an independent test of the limits
- Test: `WebhookSenderTest.withNoArchiveEveryAlertArrives`

A shard dropped them whether or not they had been delivered. They now go to the [overflow](closed-alerts-lost-without-archive.md).
