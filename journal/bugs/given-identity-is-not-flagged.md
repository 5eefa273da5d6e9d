# A boat that a supervisor identifies as a ship far away bears her identity, and neither is flagged

- State: open
- Kind: picture
- Found by: an independent test of the console
- Test: `NamedShipsLiveOnceTest.soAreAShipAndABoatToWhichASupervisorHasGivenHerIdentity`

A supervisor's identity is only a label on what is published. `identity_conflict` goes by the identities that transponders send, and so do the questions that shards ask each other (`Inquiries`).
So nothing tells the supervisor that the ship is live elsewhere. A search for the identity lists both tracks.

A fix must ask for labels too, and keep those answers from the code that merges namesakes.
