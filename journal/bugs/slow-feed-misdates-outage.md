# A feed with a slow clock that starts during an outage stores the outage's positions with that clock's times

- State: open
- Kind: data
- Found by: an independent test of the feeds
- Test: `FeedTest.whatAFeedOnASlowClockHearsBeforeItKnowsTheClustersTimeIsDatedRight`

With a clock five minutes slow, 29 of 44 late positions were dated 300 s too early, which put a ship 1.7 miles from where she then was. Rows are dated as they arrive, before the cluster's time is known, and only calls are corrected afterwards.

Nothing was tried. A row that may already have been sent must keep its time, so the feed would have to hold back those that its own clock dated until it knows the cluster's.
