# When two sensors give one object different kinds of emergency, its alarm changes kind with each report

- State: fixed
- Kind: distress
- Found by: a reading of the tracker
- Test: `AlarmLifeTest.twoKindsOfSignalDoNotTakeTurnsOnATrack`

The newest signal set the kind. Now [the gravest stays](lesser-call-erases-man-overboard.md).
