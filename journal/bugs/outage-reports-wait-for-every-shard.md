# No report from a feed's outage is stored while any one shard is down

- State: open
- Kind: feeds
- Found by: a review of the records
- Test: none, since the endpoint's tests have a stand-in for history, which is up or down as a whole

This is the price of [not storing such a report twice](outage-report-stored-twice.md). A node first looks it up in history, and that asks every shard. The reports wait in the feed's spool, and their distress is heard at once.
Not tried: asking only the shards that can have had the report.
