# A slow plotter is given a picture that is many rounds old

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `OutletTest.smallRoundsDoNotHideInTheKernel`

The kernel's buffer hid the lag, and was still delivered after the close. It now holds an eighth of a round, or the system's
least, and a slow peer is reset. A round so takes several round trips.
