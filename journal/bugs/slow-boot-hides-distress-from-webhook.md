# Distress that is raised under a slow clock never reaches a webhook that was down until the next restart

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `WebhookSenderTest.whatASlowClockRaisedWhileTheReceiverWasDownIsSentOnceTheClockIsRight`

A sender lowered the webhook's progress to a clock that had gone back, but saved it only after a post had succeeded. It now saves it at once.
