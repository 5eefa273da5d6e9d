# A `drag` alarm stays active after the anchor holds again, for as long as the ship swings widely

- State: fixed
- Kind: rules
- Found by: a reading of the rules
- Test: `EvidenceTest.theAlarmEndsOnceTheAnchorHoldsThoughTheShipSheers`

`Anchors` measured anew whenever the ship had clearly gone faster than 0.1 m/s, so it never saw that a swing comes back. A second drag meanwhile raised no new alert.

It now also keeps the ship's latest places, and ends the alarm once the ship has stayed among them for longer than crossing them at 0.1 m/s would take. That is about half an hour for a swing of 120 m.
