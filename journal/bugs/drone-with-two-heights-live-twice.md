# A drone whose two transponders differ in height by over 100 m is live twice

- State: fixed
- Kind: picture
- Found by: an independent test of the tracker's fixes
- Test: `EncountersTest.aDroneWhoseTwoTranspondersDifferInHeightIsLiveOnce`

It came with [a test of heights](drone-under-helicopter-merged.md), which is undone.
