# A ship that stated no speed, and was heard once a minute, could be live twice until her third fix

- State: fixed
- Kind: picture
- Found by: a review of the records
- Test: `StaleVelocityTest.soIsOneThatStatesNoSpeedAndIsHeardEachMinute`

One of the test's first 26 seeds showed it. It was first taken for a rest of [the stale velocity](stale-velocity-doubles-a-ship.md), but none of 4,500 seeds shows it before [passing craft were kept off resting ships](cars-draw-a-resting-ship-along.md). No release had it.

A first fix with no speed counted as one at rest, so her own echo was a craft that passed her. Rest must now be stated, or borne out by a second fix. None of the 4,500 seeds shows it since.
