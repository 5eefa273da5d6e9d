# A relay that repeats old messages under new times can show a ship where it was before

- State: open
- Kind: picture
- Found by: `harbor-watch worlds`
- Test: `BrokenWorldsTest.aLateRelayDoesNotMoveAShipBack`

`Relays` knows a repeat by the fix that was heard directly. If that one was lost, or the ship is no longer heard directly, the repeat passes for news.
A ship on a long and uneven delay also takes a minute to become live. The test shows the first only. No fix has been tried.
