# After an outage, each ship that left was shown for a day where she had been in the outage

- State: fixed
- Kind: reads
- Found by: an independent test of edge cases
- Test: `LatePositionsTest.anOutagesReportNeedsNoControllerAndIsNoLastKnownPosition`

A feed stores an outage's reports as late positions, and those became last known positions as a satellite's do. Once the ship's track had ended, nothing hid hers, 600 m or more from where she was last seen.

Such reports carry `Harbor-Resent`, and are now only stored. So they also need no controller, and push no satellite's position out of the table.
