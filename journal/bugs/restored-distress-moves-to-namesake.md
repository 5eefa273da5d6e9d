# After a restore, a casualty's emergency moves to a calm namesake far away

- State: fixed
- Kind: distress
- Found by: an independent test of backups and upgrades
- Test: `RestoredAlertsTest.aSilentCasualtysAlertGoesToNoNamesake`

The alert took the first track with its identity. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
