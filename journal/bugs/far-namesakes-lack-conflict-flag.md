# Namesakes that were far apart on two shards lacked `identity_conflict`

- State: fixed
- Kind: picture
- Found by: an independent test of the notes
- Test: `NamedShipsLiveOnceTest.andBothAreFlaggedAsTheyAreOnOneShard`, `NamedShipsLiveOnceTest.theirFlagsAreSteadyOutlastFaultsAndGoWithTheNamesake`

Two shards show each other such tracks only until they are known to be two objects (`Inquiries.withRivals`). Each ghost then lapsed, and the flag went with it.
On three real nodes, 6 of the 18 pairs that lay on two shards lacked it on one track or both.

A track whose identity is shared now asks the other shards for it whenever no live namesake is in view, and keeps its flag for the 5 s that an answer may take. With no answer it asks every 30 s.
A shard that has two such tracks itself asks nothing, and an answer has eight tracks at most, so thousands of boats with a default MMSI cost no more than a few.

Showing namesakes to each other's shards for as long as both are live would be less code. But once both ghosts had been lost, as in a takeover, nothing would bring them back.
