# A stalled link leaves or revives the alarm of a ship that has cancelled

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CallsTest.aCancellationThatWaitedOutAnOutageEndsTheCallBeforeIt`, `CallOrderTest`

After a stall of 45 s, a cancellation without a position was dropped as too old, and an old alert was sent as new. Both now keep their [true times](calls-out-of-order-after-outage.md). The tester's case passes on real processes.
