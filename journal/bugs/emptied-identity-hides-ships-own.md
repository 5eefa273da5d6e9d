# Emptying a wrong Identify leaves a ship with no identity

- State: fixed
- Kind: picture
- Found by: an independent test of the console
- Test: `CorrectionsTest.emptyingAWrongIdentityGivesAShipHerOwnBack`

`null` set "no identity" as a further correction. That stays, since a track can carry a neighbour's name. The action `reset_identity` takes a correction back, and the console sends it when a corrected identity is emptied.

Letting `null` do either, by the track's state, was not safe to repeat: a request that was sent again hid the identity that the first had given back.
