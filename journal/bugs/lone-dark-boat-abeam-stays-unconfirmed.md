# Under one radar that sees at most one named ship, a nameless boat is unconfirmed while a ship with no echo keeps station within ten of its plots' errors

- State: open
- Kind: picture
- Found by: an independent test of the picture
- Test: `NamedShipsLiveOnceTest.aBoatAbeamOfAYachtWithNoEchoIsLiveThoughItsRadarSeesNothingElse`

Take a yacht with no echo, and a dark boat 300 m abeam. Then take the yacht alone, with an echo, 11 km from a radar that is 1.5° off. Both give the same fixes and, within their errors, the same plots.
The first needs two live tracks, and the fourth promise forbids two for the second. So the boat is on the screen, but unconfirmed, until the two part or [something else shows the radar to be aligned](dark-boat-abeam-stays-unconfirmed.md).
