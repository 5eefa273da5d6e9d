# After a webhook rejects one post, its distress is not posted again while other alerts keep changing

- State: fixed
- Kind: distress
- Found by: an independent test of the archive's fixes
- Test: `WebhookSenderTest.whatWasRejectedOnceIsOfferedAgainThoughOthersAreWaiting`

[The first fix for rejected posts](rejected-alert-blocks-webhook.md) put their alerts last, and a steady trickle of others then starved them. No release had that. They now get a turn every 5 s, and a further rejection does not pause the others.
