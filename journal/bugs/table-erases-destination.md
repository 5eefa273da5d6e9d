# A table's row with an IMO number or a draught erased the ship's destination and ETA

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes to the feeds
- Test: `FeedTest.aTableWithoutDestinationsErasesNone`

This came with reading those columns. What a table lacks passed for the ship's having none. A table's voyage is now a part, which keeps the rest, in the feed and in the cluster.
