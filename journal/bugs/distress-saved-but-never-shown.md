# A distress call with a rough or repeated position is saved and never shown

- State: fixed
- Kind: distress
- Found by: an independent test of the tracker
- Test: `AnyReportInDistressTest.raisesOneAlarmThatHolds`

See [saved-distress-never-shown](saved-distress-never-shown.md), which has the same cause.

A rough call also must not be put on a ship that happens to be near, which would get the alarm and sail off with it. `Casualties.excludes` gives it
a track of its own. So a boat without AIS that a radar sees is shown twice while it is in distress: as its plots, and as its call.
