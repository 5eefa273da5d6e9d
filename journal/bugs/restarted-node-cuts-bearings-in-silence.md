# A restarted node lists only 16 of a sensor's bearings, and does not say that there were more

- State: open
- Kind: reads
- Found by: an independent test of the fixes
- Test: `StatedLimitsTest.aNodeThatHasOnlyHeardOfBearingsSaysThatThereWereMore`

A node keeps 16 bearings of a sensor, and sets `more` when it drops one. One that [asks the others after a restart](restarted-node-lacks-bearings.md) gets their 16, but not the news that some were dropped.
