# An alarm can stay after a feed with a slow clock has passed on its cancellation

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: `CallsTest.aSenderWithASlowClockCancelsItsOwnCall`

With a clock 400 s slow, a call on `/v1/calls` is dated by its age and its cancellation by its `time`. The cancellation then seems the older, and the alarm stays until it runs out. 0.8.0 ended it.
By the code, the same holds for a call that a feed [offered again by its age](slow-feed-call-answered-over.md), if it is cancelled within the clock's error.

Dating a cancellation by its age would let one that was held up end a newer, real call, which is worse. A feed would have to correct its times by the cluster's clock. That was not tried.
