# A sensor whose fast clock has been corrected cannot cancel its earlier call, and is answered `over`

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aClockThatWasFastCancelsItsCallOnceItIsCorrected`, `DistressSignalsTest.aCancellationThatMayBeOlderThanItsSensorsCallEndsNothingAndSaysSo`

One sensor's signals were ordered by its own clock alone, so the cancellation passed for an old one. That came with the fix for [a worse bug](fast-clock-cancellation-ends-later-call.md).

`Ending.orderTo` now asks the sensor's clock and the cluster's. A cancellation that is on time ends a call that is dated over a minute ahead of it. With a smaller error [the order is unknown](order-across-a-small-clock-step.md), and the answer says so.
