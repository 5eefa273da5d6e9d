# A call with no position reaches only the first of two namesakes to appear

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aCallWithNoPositionSoundsOnceForANamesakeThatAppearsLater`

Only the craft that were known at the call, or the first to be found, got its alert. Until it is stale, its shard now offers it to all every 10 s, and it sounds for a namesake that is on the screen.
