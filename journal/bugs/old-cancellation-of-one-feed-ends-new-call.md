# One feed's old cancellation ends a newer call that another feed heard

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CallOrderTest`, `CallsTest.theListIsTheSameInWhateverOrderTheWordsCome`

A feed whose link had stalled sent a cancellation again as of now, and knew nothing of the later call. A renewed word now says when it was made; see [true times](calls-out-of-order-after-outage.md). The tester's case passes on real processes.
