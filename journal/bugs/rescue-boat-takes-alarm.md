# A boat that stood by a casualty at rest, and went to the wreck as she sank, took the alarm away

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `AlarmLifeTest.aBoatThatStoodByAndGoesToTheWreckDoesNotTakeTheAlarm`

It came with [the rule that finds a casualty alone](alarm-stays-behind-when-companion-goes.md), which took the boat's plots at the wreck for hers: 26 of 128 alarms sailed off.
That rule now holds only for a casualty under way. In 1,800 runs of the tracker, with boats 40 to 100 m off that came at 3 to 8 m/s, none sailed off.

Asking instead that the boat could not have come so soon left 31 of those, and left more alarms behind.

On a real node, none of the 128 alarms now sailed off.
