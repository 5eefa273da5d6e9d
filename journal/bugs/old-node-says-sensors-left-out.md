# During an upgrade, a node of 0.14.0 said that its list of sensors was cut short

- State: fixed
- Kind: reads
- Found by: an independent test of the rolling upgrade
- Test: `SensorWatchTest.aNodeThatHasJustStartedSaysSoWhereAnEarlierReleaseDoesNotLook`

A new flag was packed into a byte that 0.14.0 reads as true or false, since it was written while that release still seemed open. For 15 s after each upgraded node started, the others gave `"more":true`. The flag now has a byte of its own. No release had the bug.
