# A feed on a fast clock stops retrying `overload` too early

- State: fixed
- Kind: feeds
- Found by: a review of the feeds
- Test: `FeedTest.aFeedOnAFastClockRetriesOverloadForAsLongAsTheClusterWouldSave`

A report's age was taken by the feed's clock, which is corrected only when slow. It is now taken by the cluster's, or until that is known, from the report's arrival.
