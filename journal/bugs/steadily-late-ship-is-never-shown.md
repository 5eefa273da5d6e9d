# A ship under way whose fixes were steadily 6 s or more later than the rest of her sensor's was never live, and could leave the screen

- State: fixed
- Kind: picture
- Found by: an independent test of the tracker
- Test: `SteadilyLateShipTest.soSheIsIfEachIsLate`

**How it showed.** It takes a hub with one slow station, or a transponder whose clock is slow, and no radar. Of 20 ships whose saved fixes came 6 to 25 s late, none was ever live, and ten were at times off the screen. 0.14.0 does the same.

**The cause.** A report is late at 4 s beyond its sensor's usual delay. Her track was then behind for good, so it was not shown as live. Late reports add nothing to a hidden track's score, and its silence counts from when they were due, so it also lapsed.

**The fix.** A delay that holds for 5 s was already learnt for a sensor. The same rule now applies to the fixes that move one track on, which then count as timely. A backlog's delay falls as it is sent, so it is not excused.
The delay is in no row, so a new worker learns it again from her next two fixes.

On a real node, none of the 20 is now off the screen.
