# A single feed misses what its sources send while it is down, or just before it is killed

- State: unavoidable
- Kind: feeds
- Manual: feeds.md
- Found by: a review of the manual
- Test: `FeedTest.aRestartSendsWhatWasUnansweredUnderTheSameIdsAndReusesNone`

A receiver sends each message once, asks for no confirmation, and cannot be asked again. What came while no feed ran, or in the 20 ms before its fsync, leaves the same disk as if it had never been sent. None of it had been confirmed to anyone.

A [redundant pair](../../docs/feeds.md#a-redundant-pair) misses nothing. Reports that a longer outage of the cluster makes [too old](a6-feed-gives-up-late-reports.md) are stored as late positions or logged whole, and their distress is still delivered.
