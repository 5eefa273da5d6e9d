# A new call from a feed with a slow clock is taken for one that was cancelled, and never shown

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallsTest.aNewCallFromASlowClockIsListedDespiteACancellation`

A feed's clock was 20 s slow. It alone heard a call without a position, 10 s after the boat had cancelled an earlier one. The node answered `over`. 0.8.0 raised the alarm.

The node goes by a call's `time`, since it cannot tell a slow clock from a request that was held up.

A feed that is told `over` now offers the call again at once with its age alone, which no clock's error changes. A call that was really cancelled is `over` again.
That costs one request. If that request is itself held up, a cancelled alarm may come back.

A call that has a position is an observation, and was mended later: see [slow-feed-placed-call-hidden](slow-feed-placed-call-hidden.md).
