# A late relay that rounds the position of a casualty under way can raise a second alarm

- State: open
- Kind: distress
- Found by: a reading of the tracker
- Test: `AlarmLifeTest.norDoesALateOneAfterTheCasualtyHasTurned`

A relayed signal with a velocity went to its casualty only if it was an exact repeat, or lay in the wake. It now also does within 200 m, which mends it for a ship at rest. Beacons are left as they were,
since one boat may carry several under one identity.

A rounded fix from further back, and off the straight wake, still gets its own alarm. Allowing a mile and five minutes' run cured that, but [hid a second casualty](second-casualty-taken-for-relay.md),
which is worse. Measuring from the casualty's past places should cure both, but its trail keeps only half a minute. That was not tried.
