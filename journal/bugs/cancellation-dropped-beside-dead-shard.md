# A cancellation is confirmed, and dropped, while its ship's shard has no majority

- State: fixed
- Kind: distress
- Found by: an independent record of requests
- Test: `AlertDeskTest.aCancellationIsNotConfirmedWhileItsShardIsSilent`

The node read a picture that lacked the shard, found no track, and answered `over`. It now takes what it can of the batch, and answers 503 if a cancellation found no track while a shard was missing.

So while a shard is down, the cancellation of a craft with no track gets 503 too.
