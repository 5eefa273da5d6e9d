# A ship that circles 350 m from one place never raises `loiter`, whose limit is 500 m

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `EvidenceTest.aShipLoitersIfItsCircleFitsTheLimit`

The distance was measured from where the ship began, which is on the rim. A `Haunt` now keeps the spots where it has been, a fifth of the limit apart, and forgets the oldest until the rest fit a circle.
That alone would call a ship that sails straight through twice the limit, so one that does not turn back is left out. It costs a write of the track's holds at each new spot.
