# A merge into a quiet beacon cancels its alarm

- State: fixed
- Kind: distress
- Found by: a trial of the console in a browser
- Test: `AlarmLifeTest.aShipThatIsMergedIntoABeaconDoesNotTakeItsAlarmAway`

A survivor that has fallen silent carries on as the track that was merged into it. For a beacon, that moved it to the ship and ended its alarm.
Only the track that is merged away was checked for distress.

A merge into a silent track in distress is now refused with 409. If the casualty falls silent after a merge, the other object comes back.
