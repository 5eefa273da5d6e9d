# Namesakes that are far apart on two shards lack `identity_conflict`

- State: open
- Kind: picture
- Found by: an independent test of the notes
- Test: `NamedShipsLiveOnceTest.andBothAreFlaggedAsTheyAreOnOneShard`

Two shards show each other such tracks only until they are known to be two objects (`Inquiries.withRivals`). Each ghost then lapses, and the flag goes with it. On one shard it stays.
