# In an outage, the queue of `feed --late` grows without bound

- State: fixed
- Kind: feeds
- Found by: a review of the feeds
- Test: `FeedTest.inAnOutageLatePositionsWaitOnDiskAndTheirDistressDoesNot`

Beyond 100,000 unanswered rows, a batch now waits in the spool alone, also after a restart, and its distress goes ahead as a call. If the spool is full too, its rows are refused as `overload`.

Holding the source back would have delayed distress, and refusing at the bound would have given up most of a piped file.
