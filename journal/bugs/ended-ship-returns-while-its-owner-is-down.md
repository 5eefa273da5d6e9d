# A ship on a cell's edge that a supervisor has ended comes back as unconfirmed during a slow takeover

- State: fixed
- Kind: picture
- Found by: an independent test of corrections
- Test: `CorrectionsTest.anEndedShipOnAnEdgeStaysEndedWhileItsOwnerIsDown`

The neighbour could not forward the ship's reports, so they started a track. The suppressed track's ghost kept that from being live, but not from being unconfirmed, and lapsed after 6 s.

A new track that lies on such a ghost now stays off the screen until it is merged, or until scans show it to be another object. The ghost lasts a minute while its owner is down.
After that, or if the ship has turned away meanwhile, it is shown until the owner is back.
