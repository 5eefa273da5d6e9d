# A long hull that most scans split is live twice while it lies at rest or is first seen

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `BrokenWorldsTest.aHullThatLiesAtRestAndIsMostlySplitIsLiveOnce`

Two boats that now and then give one plot have [the same reports](f3-long-doubles-by-cause.md#what-no-tracker-can-decide). All five of the first known worlds are mended (`aHullThatFourScansInFiveSplitIsLiveOnce`).
For the fourth, one plot of a named hull's middle is now enough to doubt its far end, in clear water. That cost 0.02 points of live time in 2,000 worlds.

[Later changes](../hull-likelihood.md#doubts-that-lapsed-and-doubts-that-never-did) took the ships that are live twice in 6,000 new worlds from 21 to 16. Many of the rest are split in every scan since they were first seen.
To doubt all such pairs is to doubt any two boats that anchor within 300 m of each other.
