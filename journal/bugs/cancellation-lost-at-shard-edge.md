# A saved cancellation ends no alarm if its rough position lies across a shard's edge

- State: fixed
- Kind: distress
- Found by: an independent record of requests
- Test: `AlarmLifeTest.aRoughCancellationAcrossAnEdgeReachesItsShip`

A ship 700 m from an edge has no ghost beyond it. A call there asks the neighbours for its identity, but a cancellation starts no track that could ask, and was ended at once.

One that finds no track is now passed to the shards within four of its errors, the nearest first. A report is forwarded twice at most, so a ship on a fourth shard is not reached. That remainder is in [placed-cancellation-misses-its-call](placed-cancellation-misses-its-call.md).
