# Resends of one call keep its alert from going stale

- State: fixed
- Kind: distress
- Found by: a reading of the code and the manual
- Test: `DistressSignalsTest.aResendDoesNotKeepAnAlertFresh`

Each arrival counted as a signal. One that its sensor has brought before no longer does.
