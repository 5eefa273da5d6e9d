# When two sensors give one object different kinds of emergency, its alarm changes kind with each report

- State: fixed
- Kind: distress
- Found by: a reading of the tracker
- Test: `AlarmLifeTest.twoKindsOfSignalDoNotTakeTurnsOnATrack`

The newest signal set the kind. A new kind is still shown at once, since a pilot who changes the code must be seen to. If the kind before then comes again, the graver of the two
stays until it has not been signalled for a minute. The row does not keep the former kind, so a takeover can cost one more change.
