# One post that a webhook always rejected held up all the alerts behind it

- State: fixed
- Kind: distress
- Found by: a review of the code
- Test: `WebhookSenderTest.anAlertThatTheReceiverAlwaysRejectsHoldsUpNoOther`

Each round began with the same post. After 400, 413 or 422, its alerts now have [a turn of their own](rejected-distress-starves-at-webhook.md), in posts of half the size. Any other failure is taken for the receiver's own.
