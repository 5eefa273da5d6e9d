# A ship that states no speed, and is heard once a minute, can be live twice until her third fix

- State: open
- Kind: picture
- Found by: a review of the records
- Test: `StaleVelocityTest.soIsOneThatStatesNoSpeedAndIsHeardEachMinute`

This is what is left of [the stale velocity](stale-velocity-doubles-a-ship.md). She is compared with her echo by the places of her fixes, and that takes several. One of the test's first 26 seeds shows it.
