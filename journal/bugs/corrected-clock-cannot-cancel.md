# A sensor whose fast clock has been corrected cannot cancel its earlier call, and is answered `over`

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aClockThatWasFastCancelsItsCallOnceItIsCorrectedOrIsToldThatItHasNot`

One sensor's signals are ordered by its own clock, so the cancellation passes for an old one. The alarm stays until another sensor cancels it, or an officer closes it.
This came with the fix for [a worse bug](fast-clock-cancellation-ends-later-call.md).
