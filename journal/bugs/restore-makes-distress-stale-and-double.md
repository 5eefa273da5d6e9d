# A recovery of over 15 minutes makes distress stale, and gives the casualty a second alert

- State: fixed
- Kind: distress
- Found by: an independent test of backups and upgrades
- Test: `RestoredAlertsTest.theOutageIsNoSilence`

The outage counted as the casualty's silence. That now counts from the restore.
