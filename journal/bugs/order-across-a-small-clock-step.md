# If a clock is put back between a call and its cancellation, so that this is dated first, the alarm may stay

- State: unavoidable
- Kind: distress
- Manual: alerts.md
- Found by: a developer
- Test: `DistressSignalsTest.aCancellationThatMayBeOlderThanItsSensorsCallEndsNothingAndSaysSo`, `AlarmLifeTest.soDoesOneFromThatSensorOnceItIsDatedAfterTheSignal`

A call dated 12:00:08 arrives at 12:00:00, and a cancellation dated 12:00:03 arrives at 12:00:03. Either the clock was corrected in between, and the distress is over. Or it is still 8 s fast, and the cancellation is an
older one that was 8 s on its way. The bytes and the arrivals are the same.

So the alarm stays, its alert gets a note of the cancellation, and the sender is answered `ambiguous`. A cancellation that is dated after the call ends it.
