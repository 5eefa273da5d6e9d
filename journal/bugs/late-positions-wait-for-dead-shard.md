# While one shard is down, `feed --late` holds up all plain positions, and stores some again at each try

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.aLatePositionThatCannotBeStoredHoldsUpNoOther`, `LatePositionsTest`

`/v1/late-positions` answered 503 for a whole body. With `partial=true` it now lists in `again` the lines that their shards did not take, and the feed retries those in a lane of their own.
Without it the answer is as before, since an older sender would take those lines for saved. A request with such a line takes 4 s.
