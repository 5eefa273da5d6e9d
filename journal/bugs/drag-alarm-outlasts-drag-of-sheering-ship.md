# A `drag` alarm stays active after the anchor holds again, for as long as the ship swings widely

- State: open
- Kind: rules
- Found by: a reading of the rules
- Test: `EvidenceTest.theAlarmEndsOnceTheAnchorHoldsThoughTheShipSheers`

`Anchors.awaitRestAgain` measures anew whenever the ship has clearly gone faster than 0.1 m/s, so it never sees that a swing comes back. A second drag meanwhile raises no new alert.
