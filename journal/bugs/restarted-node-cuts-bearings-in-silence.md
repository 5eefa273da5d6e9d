# A restarted node listed only 16 of a sensor's bearings, and did not say that there were more

- State: fixed
- Kind: reads
- Found by: an independent test of the fixes
- Test: `StatedLimitsTest.aNodeThatHasOnlyHeardOfBearingsSaysThatThereWereMore`

A node keeps 16 bearings of a sensor, and sets `more` when it drops one. One that [asked the others after a restart](restarted-node-lacks-bearings.md) got their 16, but not the news that some were dropped.
The answer now has the time of the last one that was.
