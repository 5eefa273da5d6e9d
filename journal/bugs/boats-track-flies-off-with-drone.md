# A boat's track passes to the echo of the drone that followed it, and stays live beside it

- State: fixed
- Kind: picture
- Found by: an independent test of the tracker's fixes
- Test: `EncountersTest.soIsOneThatGetsAnEchoAsTheBoatBelowLosesItsOwn`

It came with [remembering that two craft were apart](../encounters.md). A nameless track that touches a named one and takes its plots is doubted again, but flights were exempt from that. They no longer are.
