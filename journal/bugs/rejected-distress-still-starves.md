# Distress that has twice shared a rejected post never reaches a webhook while other alerts keep being rejected

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `WebhookSenderTest.distressThatSharedARejectedPostArrivesThoughNewAlertsKeepBeingRejected`

[The first fix](rejected-distress-starves-at-webhook.md) gave each retry to the alerts with the fewest rejections, and new ones kept coming. Rejected distress now has a turn
of its own, apart from all other alerts. Each turn takes half of the post that was rejected longest ago.
