# A few small worlds look different in a cluster, and the tests allow for that and for broken worlds

- State: open
- Kind: tests
- Found by: a review of the tests
- Test: `BrokenWorldsTest.aWorldLooksTheSameInACluster`

`SmallWorldsTest` allowed 27 broken worlds of 300, and 2 of 40 to differ when a far coast is added. It then allowed 19 and none.

0.6.0 broke 18. The other is seed 219, in which a ship of 314 m weighs anchor while its transponder states a wrong velocity. Its echo draws away from the fix
as a [passing boat](passing-boat-hidden-as-part-of-anchored-ship.md) would, and is shown.

The test still allows 2 and 3 of 40 to differ when moved or clustered, because other tiles and steps tip close calls. None of those 40 does now, but 4 of the first 200 do in a cluster.

0.9.0 breaks 18 of the 300, and the bound stays at 19. Nothing was tried for the worlds that differ in a cluster.

In 0.10.0 a ghost and a handoff carry [all of the memo](../memo.md). At least one of the four still differs, and they were not traced.

Under 0.12.0, 7 of the first 200 differ. Four of those (27, 31, 108 and 186) agree once the plain run also steps every 50 ms, so the length of a step tips them, and not the shards.

World 178 was traced. A ghost counted towards the share of ships that radars see at each renewal, and a shard's own ship only at each fix. So a shard soon thought that radars see nearly all, and doubted a ship beyond their range.
Both now count by the fix (`BrokenWorldsTest.aShipBeyondARadarsRangeIsLiveInAClusterToo`). With equal steps, that mended two of 500 worlds and tipped another, which leaves 12. Sending a transponder's receivers with its ghost changed none.

Worlds 62 and 177 shrink to two boats 30 to 40 m apart, of which one is unconfirmed.

With [the rule for close tracks](../two-only-while-shown-two.md), five of the first 200 differ in a cluster, where six did, and none has a long double.

0.15.0 breaks 14 of the 300, and the bound is now 16. Of the 40, none differs when moved, where one may, and two do in a cluster, where three may.
