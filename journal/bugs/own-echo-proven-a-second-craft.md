# A drone and its own echo stay live for good once their offset has shrunk

- State: fixed
- Kind: picture
- Found by: an independent test of the tracker's fixes
- Test: `EncountersTest.soIsOneThatGetsAnEchoAsTheBoatBelowLosesItsOwn`

It has [the same cause and fix](boats-track-flies-off-with-drone.md), and shares that test. The finder's case passes. While the drone is still far from a radar that is 2° off, it is [doubled as before](misaligned-radar-over-few-ships.md).
