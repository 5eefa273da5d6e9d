# A close swallows the late call of another raft nearby

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aCloseDoesNotSwallowTheLateCallOfARaftNearby`

A close covered every nameless call within 750 m that its sensor had dated no later. Such a call now raises an alert with `doubt`, unless the closed alert had its key, or its position to within 50 m.
