# A deleted webhook was still sent its whole backlog

- State: fixed
- Kind: access
- Found by: an independent test of the watch
- Test: `WebhookSenderTest.aDeletedWebhookGetsNoFurtherPost`

A round never looked at the setting again. It now does before each post.
