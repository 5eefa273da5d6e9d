# A second casualty with the same identity, heard by another receiver, gets no track and no alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the distress fixes
- Test: `AlarmLifeTest.aSecondCasualtyWithItsIdentityThatAnotherReceiverHearsHasItsOwnAlarm`

No release had it. The first fix for [rounded relays](rounded-relay-raises-second-alarm.md) took any signal from a new receiver for a relay's, within a mile and five minutes' run.
For an aircraft that is 38 km. The reach is now 200 m.
