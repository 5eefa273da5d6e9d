# Namesakes that are far apart on two shards lack `identity_conflict`

- State: open
- Kind: picture
- Found by: an independent test of the notes
- Test: `NamedShipsLiveOnceTest.andBothAreFlaggedAsTheyAreOnOneShard`

Two shards show each other such tracks only until they are known to be two objects (`Inquiries.withRivals`). Each ghost then lapses, and the flag goes with it. On one shard it stays.
On three real nodes, 6 of the 18 pairs that lay on two shards lacked it on one track or both.

Showing live namesakes to each other's shards for as long as both are live was tried. It passed this test, and broke none of the tracker's others. It was not kept, since it was neither scored nor run on a cluster,
and what it costs where thousands of boats share a default MMSI was not measured. That is left to do.
