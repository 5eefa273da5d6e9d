# A far namesake's cancellation ends a real alarm if either ship has sent only one fix

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `CallsTest.aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm`

Tracks off the screen were not counted, and the test had been narrowed to two live ships. It has both forms again. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
