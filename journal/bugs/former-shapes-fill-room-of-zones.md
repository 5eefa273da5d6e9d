# The former shapes of redrawn zones could fill the room for zones and watch lists

- State: fixed
- Kind: rules
- Found by: an independent test of the zones' history
- Test: `EditionsTest.soDoThoseOfOtherZonesTheOldestFirst`

A former shape takes three times the room of its compressed JSON, and stayed until its own zone was next put. On a real node, 24 zones of 90,000 vertices were each redrawn once. The 34th zone was then refused, where about 100 fit.
After a put that leaves less than a quarter of the room, `FormerShapeTrimmer` now takes the oldest from the other zones. That gives those zones a new `ETag`.

`FullClusterTest` later had a put refused on a busy machine, with four senders that redrew 50,000 zones. The likely cause was read from the code, and not reproduced: trimming ran after the reply, and went by an index that could lag.
It now waits for the index. A put that is refused for room waits for the trimming, and is tried once more (`EditionsTest.aPutThatFindsNoRoomWaitsForThat`).

A second reading found no deadlock and no wait without end, but three gaps, each now with a test. The second try skipped the checks that keep a
late change from undoing a newer one (`ZoneRetryTest`). It was not made if this node's copy showed room, as just after a trimming. And one zone
that was put meanwhile ended the whole trimming.

The refusal was later reproduced with a planted delay. With each trimming held up for 10 s and no second try, `FullClusterTest` gets its 409. With the second try, and the same delay, it passes. A delay of 2 s was not enough.
