# A cancellation from a second ship with the same MMSI, some kilometres off, ends the casualty's alarm

- State: open
- Kind: distress
- Found by: an independent test of the fixes
- Test: `AlarmLifeTest.aCancellationFromAnotherShipWithTheSameIdentityEndsNoAlarm`

It came with [the fix for a call that has its own track](cancellation-misses-call-with-its-own-track.md). 0.7.0 kept the alarm. `FixAssociator.casualtyOf` does not ask whether the two
are different transponders, as the search across an edge does. No fix has been tried.
