# A slow clock's new call leaves only an inactive alert, if it follows a cancellation whose own call never came

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aNewCallOfAClockThatHasBeenSeenToBeSlowIsActiveAfterALoneCancellation`

It remains of [the slow clock's bug](slow-clock-call-raises-nothing.md). If the stated age comes from that clock, the call is in every field one that [its cancellation has overtaken](cancelled-call-leaves-no-trace.md).
So its alert is inactive, but sounds as an emergency until it is acknowledged, and now says in `doubt` that the call may be new. Only an officer closes it, and a call that is dated after the cancellation raises an active one.

Making it an active warning was tried, and undone. With right clocks, a cancelled call then stayed among the emergencies whenever another sensor's cancellation came first, which `CallsTest` and `WatchTest` forbid.

One call cannot decide it, but the sensor's earlier calls often could. Their lags are kept only in each case, on whichever shard that is, and a feed that flushes a backlog shows the same lags.
A fix needs a record of each sensor's least lag that every shard has. It has not been tried.
