# A long hull that most scans split is live twice if it lies at rest or states no size

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `BrokenWorldsTest.aNamedHullThatStatesNoSizeAndIsMostlySplitIsLiveOnce`

Two boats that now and then give one plot have [the same reports](f3-long-doubles-by-cause.md#what-no-tracker-can-decide). Of the five known worlds, [the rule for close tracks](../two-only-while-shown-two.md) mends three
(`BrokenWorldsTest.aHullThatFourScansInFiveSplitIsLiveOnce`).

Left are hulls at rest after their first eight scans, and named ones that state no size, while most scans see both ends. To doubt those is to doubt any two boats that anchor within 300 m of each other.

In `real-coast` seed 1300006, a split hull of 354 m is live twice for 11 s at the start, while its two tracks have very different velocities.
