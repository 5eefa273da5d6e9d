# A nameless drone over dense traffic is off the screen for some 3 to 5% of the time

- State: open
- Kind: picture
- Found by: the `tessaly-storm` and `real-coast` scenarios
- Test: `ShortfallsTest.namelessDronesAreOnTheScreen`

It has not been traced. The likely cause is that a drone's plots state no height, so the ships beneath it take them, or take it for their double. No fix has been tried.
