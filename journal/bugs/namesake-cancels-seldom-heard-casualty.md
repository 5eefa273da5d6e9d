# A far namesake's cancellation ends a real alarm if either ship has sent only one fix

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `AlertDeskTest.norIsOneWhoseNamesakeHasSentASingleFix`, `CallsTest.aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm`

Tracks off the screen were not counted, and the second test had been narrowed to two live ships. It has both forms again, but showed the bug only by its timing, so the first was added. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
