# After a restore, one casualty's alert is merged into a far namesake's

- State: fixed
- Kind: distress
- Found by: an independent test of backups and upgrades
- Test: `RestoredAlertsTest.aSilentCasualtysAlertGoesToNoNamesake`

Both alerts took the first track with their identity. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
