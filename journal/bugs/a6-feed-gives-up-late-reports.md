# What a feed received in an outage of over 30 s never reached the record

- State: fixed
- Kind: feeds
- Found by: the outside audit
- Test: `FeedTest.namedReportsThatMissedTheirTimeAreStoredAsLateAlsoAfterARestart`, `LatePositionsTest.aReportThatAnUnansweredAttemptHadSavedIsNotStoredAgain`

The third promise has the cluster refuse a report that is over 30 s old, and the feed only logged it. After a minute's outage, 17 of a ship's 38 positions were missing.

A report with an identity now stays in the spool, and is stored as a late position. They go at 2,000 a second, since each request also writes to the controller. None is thinned out.
One whose earlier attempt went unanswered is sent too. Behind a load balancer that is every report of an outage, so leaving those out would have mended little.
The node looks them up in history first (`SavedInTime`). While it cannot read that, as when a shard is down, they [wait in the spool](outage-report-stored-twice.md).

A nameless plot cannot be a late position, and is still only in the [log of refusals](refusal-not-durable.md). So is a report that was over half an hour old when it came, and all beyond 100,000 waiting batches.
