# After a fast clock is put back, its old cancellation hides or ends its new call

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aClockThatWasSecondsFastHidesNoCallOnceItIsCorrected`, `DistressSignalsTest.aCancellationThatWasDatedAheadEndsNoLaterCallWhenItsShipChangesShard`

A cancellation that was dated up to 10 s ahead covered its sensor's next call, which was answered `over`. One dated further ahead ended that call when its ship changed shard. Both trusted the sensor's own order.

A call that is on time, and arrives after the ending, now sounds unless that very call has come before. So a case keeps the last eight dates of a fast clock's calls. The cost is an alert with `doubt` if such a clock's cancelled call first arrives just as late as the clock is fast.
