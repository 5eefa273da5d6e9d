# While one shard is down, `feed --late` holds up all plain positions, and stores some again at each try

- State: open
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.aLatePositionThatCannotBeStoredHoldsUpNoOther`

`/v1/late-positions` answers 503 for a whole body, after the healthy shards have stored their rows. The feed tries again each
second, and loses nothing. A fix needs an answer for each row. Distress passes as a call.
