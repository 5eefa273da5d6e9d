# A new call from a slow clock raises nothing if its stated age comes from that clock

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `CallOrderTest.oneWhoseAgeComesFromThatClockRaisesAWarningWithTheDoubt`, `DistressSignalsTest.aSlowClocksCallAfterACloseIsAWarningUntilOneIsSurelyNew`

The stated age was trusted, though the sensor had never brought the cancelled call. See [what has ended](../whose-signal.md#what-has-ended).
