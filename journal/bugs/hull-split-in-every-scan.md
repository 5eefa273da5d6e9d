# A nameless hull that every scan splits for over 10 s is shown as two ships

- State: open
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `SizeTest.aHullThatEveryScanSplitsIsLiveOnce`

A plot has a place and an error, and no size. A hull that gives a plot at each end in every scan, and has never shown its middle, gives the very reports of two boats in line. The tracker sees
only reports, so it draws the same picture for both. One track would hide one of the two boats, and two tracks double the ship. We show two, since a hidden boat is the worse mistake. `SizeTest.twoBoatsThatPartInLineAreNotTakenForAHullForLong` holds that side.

Once scans show the middle, or a transponder states the size, the cases differ. What is still wrong then is in [long doubles](f3-long-doubles-by-cause.md).

There is a third picture: one live track and one unconfirmed, which doubles nothing and hides nothing. That has not been tried. Zones would then judge only one of two boats in line.
