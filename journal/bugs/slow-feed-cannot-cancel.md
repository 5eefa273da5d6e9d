# An alarm can stay after a feed with a slow clock has passed on its cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `FeedTest.aFeedWithASlowClockDatesCallsAndCancellationsByTheClusters`

With a clock 400 s slow, a call on `/v1/calls` was dated by its age and its cancellation by its `time`. The cancellation then seemed the older, and the alarm stayed until it ran out. 0.8.0 ended it.

Dating a cancellation by its age would let one that was held up end a newer, real call, which is worse. A feed now [goes by the cluster's clock](slow-feed-placed-call-hidden.md).
With a real feed 400 s slow, 0.9.0 kept the alarm and this version ended it. See also [the remainder](slow-source-call-hidden.md).
