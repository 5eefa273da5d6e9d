# Nobody was told when a webhook kept failing

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `WebhookSenderTest.aWebhookThatFailsOrRejectsAnAlertIsReportedAsBehindUntilItHasAll`

A receiver that was down, or that rejected an alert, left only a line in one node's log. A pager could be dead for days.

Every node now reports `harborwatch_webhook_lag_seconds`, from the progress that the sender saves anyway, and the rule `WebhookFailing` goes by it.
The console shows no alert for it, since that would be a new kind of alert.
