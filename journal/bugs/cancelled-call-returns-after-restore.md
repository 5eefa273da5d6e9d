# After a restore, a repeat of a cancelled call raises a new emergency

- State: fixed
- Kind: distress
- Found by: an independent test of backups and upgrades
- Test: `RestoredAlertsTest.aRepeatOfACancelledCallRaisesNothing`, `RestoredAlertsTest.aStoryEndsTheSameWithRestoresAtRandomSteps`

The backup lacked cancellations. See [restores](../whose-signal.md#restores).
