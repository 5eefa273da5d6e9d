# An alert that a webhook always rejects keeps the archived ones from it

- State: fixed
- Kind: distress
- Found by: an independent test of the operator's tools
- Test: `WebhookSenderTest.anAlertThatIsAlwaysRejectedDoesNotKeepDroppedOnesAway`

A sender asked the archive only when nothing else was left to send. It now keeps rejected alerts aside and goes on. The saved progress stays
at the oldest of them, so that the next sender finds them again.
