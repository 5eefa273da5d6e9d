# A MAYDAY whose cancellation arrives first leaves no alert

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `DistressSignalsTest.aCallThatItsCancellationHasOvertakenLeavesOneInactiveAlert`, `DistressPropertiesTest.theAlertsAreTheSameHoweverSignalsAreOrderedRepeatedAndRouted`

It was taken for a repeat. It now leaves one inactive alert. See [what has ended](../whose-signal.md#what-has-ended).
