# After a fast clock is put back, its old cancellation hides or ends its new call

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aClockThatWasSecondsFastHidesNoCallOnceItIsCorrected`, `DistressSignalsTest.aClockThatWasAnHourFastHidesNoCallOnceItIsSecondsFast`, `DistressSignalsTest.aCancellationThatWasDatedAheadEndsNoLaterCallWhenItsShipChangesShard`

A cancellation that was dated ahead covered its sensor's next call, which was answered `over`, or ended that call when its ship changed shard. Both trusted the sensor's own order.

A call that follows the ending by the cluster's clock now sounds, unless that very call has come before. So a case keeps the last eight dates of a fast clock's calls. Asking also that the call be on time missed a clock that was still 3 s fast.
The cost is an alert with `doubt` if a fast clock's call, with no stated age, first arrives after its cancellation.
