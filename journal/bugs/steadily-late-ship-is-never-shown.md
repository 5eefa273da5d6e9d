# A ship under way whose fixes are steadily 6 s or more later than the rest of her sensor's is never live, and can leave the screen

- State: open
- Kind: picture
- Found by: an independent test of the tracker
- Test: `SteadilyLateShipTest.soSheIsIfEachIsTenSecondsLate`

**How it shows.** It takes a hub with one slow station, or a transponder whose clock is slow, and no radar. Of 20 ships whose saved fixes came 6 to 25 s late, none was ever live, and ten were at times off the screen.
0.14.0 does the same. A ship in distress is shown, and so is one whose whole sensor is late.

**The cause,** as read. A report is late at 4 s beyond its sensor's usual delay. Her track is then behind for good, and one that is behind and under way is not shown as live. A steady delay is learnt for a sensor, but not for one transponder.
Why the track then leaves the screen was not traced.

**What is left to try.** Learn the delay for each transponder. It was found too late in this release to try that.
