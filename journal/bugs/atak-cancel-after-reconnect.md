# ATAK's cancellation is lost if it comes on another connection than its alert

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `BacklogTest.anAlertIsCancelledByItsNameOnAnotherConnection`

An alert may be named after a phone number, and its cancellation need not name the sender. Only the alert's own connection knew whose it was.

All the inputs of a feed now share that. A connection also forgets an alert that was cancelled on another, so that a new one at the same place is not
taken for a repeat; that has no test. The tester's case passes on real processes. See also [the remainder](atak-cancel-after-feed-restart.md).
