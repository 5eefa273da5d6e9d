# A ship whose very first fix is wild is also shown at that place, unconfirmed, until its next fix

- State: unavoidable
- Kind: picture
- Manual: picture.md
- Found by: the `tessaly-storm` scenario
- Test: `BrokenWorldsTest.aShipWhoseFirstFixWasWildIsShownAtItsSecond`

The ship has a nameless track from its plots, and the fix lies kilometres from it. A small boat that no radar sees, and that lies where it says, gives the very same reports. That boat must be on the
screen, and at anchor its next fix is three minutes away. So no rule can hide the one and show the other. The track is unconfirmed where radars should have seen it, and goes once a second fix lies elsewhere.

These were about half of the traced spells in which a [storm](f2-storm-doubles.md) had an object on the screen twice.
