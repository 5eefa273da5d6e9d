# A site that falls silent amid a deep overload can delay reports by over 3 s

- State: fixed
- Kind: overload
- Found by: the project's own benchmark
- Test: `SiteLossTest`, `OverloadTest.aFloodOrAFlushWaitsLessWhileViewsAreLate`, `LaneTest.anOldPartDoesNotShareAYoungOnesShortDeadline`, `UpdateReaderTest.aSecondFrozenNodeIsNotWaitedFor`

Two of six nodes were frozen as four coasts flushed, with 2,000 screens open. In four runs of five, the worst 10 s had a p99 of 3.4 to 3.8 s on the stream. Screens had 3.5 to 8.5 s in all five.
Nothing was lost or applied twice.

It had [several causes](../site-loss.md). In three runs since, the stream had 2.2 to 2.3 s, and screens 2.5 to 2.8 s.
