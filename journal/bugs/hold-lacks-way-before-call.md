# A hold of distress covered only two minutes of the casualty's way before its call

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `HoldsTest.theHourOfFlightBeforeTheCallIsHeld`

An aircraft's first 56 of 97 km were in no hold. The hold's period began an hour before the call, but the trail was read from the call on.
Both now begin at one time. An airliner's hour takes about ten holds.
