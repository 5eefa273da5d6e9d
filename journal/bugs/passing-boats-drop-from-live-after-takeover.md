# About 20 s after a takeover, boats that pass ships at anchor are unconfirmed for 3 to 10 s

- State: open
- Kind: picture
- Found by: an independent test of the takeover fixes
- Test: `TakeoverTest.boatsThatPassShipsAtAnchorAreDoubtedNoMoreAfterATakeover`

With a node killed, 5 to 8 of 24 boats that passed within 130 m left the live tracks for a few seconds. They kept their ids and stayed on the screen.
None did without the kill. 0.6.0 does it too.

The cause is not traced, and no fix was tried. Most likely it is that `Passage` tells a passing boat from a ship's echo by its trail and its scans, and a row keeps neither.
