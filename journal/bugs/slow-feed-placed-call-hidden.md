# A new call with a position raises no alarm if its feed's slow clock dates it before the ship's last cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `FeedTest.aFeedWithASlowClockDatesCallsAndCancellationsByTheClusters`, `ClusterTimeTest`

A feed's clock was 20 s slow. It alone heard a call with a position, 10 s after another feed had passed on a cancellation. No alarm was raised, in 0.8.0 too.
The tracker orders words by the times that they state, and cannot tell this call from a late report of the cancelled one.

`/v1/whoami` now tells the time, and a feed asks every 5 s. If its clock is between 0.25 s and 15 minutes slow, it dates all that it hears by the cluster's, less 0.25 s.
It counts on by elapsed time, so an outage or a step of its own clock does no harm. With a real feed under libfaketime, 0.9.0 hid the call and this version showed it.

- Shifting only distress rows was rejected. A row does not say whether the feed dated it, and a cancellation with a true time would have moved past a newer call.
- A node tells the earlier of the cluster's time and its own. The cluster holds to a time that reports bear out, so feeds would else keep a wrong time alive.
- A call's `age_ms` is still by the machine's clock, since a receiver on the same machine may have dated it.

Cost: a request every 5 s. If most nodes start with clocks up to 15 minutes fast, a feed's reports are saved under that time, where they were refused before. That was not run.
See also [the remainder](slow-source-call-hidden.md).
