# Moving many cells over links that have only 15% to spare delays reports by over 3 s

- State: open
- Kind: overload
- Found by: its test
- Test: `NarrowLinkTest.movingCellsDoesNotTipThemOver`

In the simulation, the p99 of the first 10 s is 4.0 s. The links do not collapse, and all is in time again once they are widened.

The test passed when the byte windows were built, and fails since later changes to the tracker and the gateway. Which of them did it has not been traced. A track's notes make a moved cell larger, which may be the cause.
