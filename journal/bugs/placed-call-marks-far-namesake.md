# A call with a position puts a far namesake in distress

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressPropertiesTest.aFarNamesakeChangesNoAlertOfACasualty`, `DistressSignalsTest.aFarNamesakeNeverComesWithinReachOfAListedCall`

Calls were routed, and listed alerts placed, by identity alone. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
