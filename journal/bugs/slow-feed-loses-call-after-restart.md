# A feed with a slow clock that restarts in an outage loses a ship's second MAYDAY

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `FeedTest.aCallThatASlowClockDatedBeforeTheClusterAnsweredIsDatedAnew`

Until a node answers, the feed dates by its own clock, so the call lay before the old cancellation and was `over`. Such a call is
now marked in the spool, kept despite `over`, and dated anew once the cluster's time is known. Ages count elapsed time. Saving the
last correction was rejected, since a clock is often mended at a restart.
