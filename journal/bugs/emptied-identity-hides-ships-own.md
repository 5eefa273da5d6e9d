# Emptying a wrong Identify leaves a ship with no identity

- State: fixed
- Kind: picture
- Found by: an independent test of the console
- Test: `CorrectionsTest.emptyingAWrongIdentityGivesAShipHerOwnBack`

`null` set "no identity" as a further correction. It now takes back the one that is there. On a track that has none it still hides what the track sends, since a track can carry a neighbour's name.
