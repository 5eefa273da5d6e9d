# A relay that rounds a casualty's position raises a second alarm

- State: fixed
- Kind: distress
- Found by: a reading of the tracker
- Test: `AlarmLifeTest.aRelayThatRoundsACasualtysFixesRaisesNoSecondAlarm`

A relayed signal with a velocity went to its casualty only if it was an exact repeat, or lay in the wake. A ship at rest has no wake, and one that has turned has left it.

Such a signal now goes to the casualty with its identity within a mile and five minutes' run. From a receiver that hears the casualty itself it must lie within 200 m, since that
receiver would also hear a second ship. Beacons are left as they were, since one boat may carry several under one identity.

The cost: two ships that share an MMSI, are both in distress that close together, and are heard by different receivers, can have one alarm.
