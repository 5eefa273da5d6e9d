# A ship that reports every six minutes gets a new track each time, if a radar nearby does not see her

- State: fixed
- Kind: picture
- Found by: an independent test of the console
- Test: `SeldomHeardShipsTest.aShipThatARadarMissesKeepsOneTrack`

Under radar a first fix is only unconfirmed, and a track that was never live ended before her second fix came. It now [waits for 30 minutes](../next-fix.md), off the screen.
