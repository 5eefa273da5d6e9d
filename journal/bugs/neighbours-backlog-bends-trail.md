# After a takeover or a short outage, a neighbour's late plots could bend a named ship's straight trail

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `OutageTest.norAfterAShortOutage`, `OutageTest.aNeighboursBacklogDoesNotBendHerTrailAfterATakeover`

A trail is so vague across a gap that any plot nearby fits it. [The fixed bound of long outages](backlog-leads-named-ship-off.md) would have refused the plots of a ship that had really turned.

A ship that has turned now moves otherwise than the straight line across the gap. So the bound grows with that difference, and is only the plots' scatter for one that has not (`OutageTest.herOwnBacklogStillDrawsHerTurn`).
A takeover loses the trail altogether, and there a late plot is held against the last straight leg of her fixes. The cost: a swerve out and back that falls wholly in the gap is drawn straight.
