# A report from a feed's outage is stored twice if history cannot be read as it is sent again

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `LatePositionsTest.aResentReportWaitsUntilHistoryCanBeReadButItsDistressDoesNot`

A node looks a resent report up in history before it stores it as a late position. If that failed, as is likely just after an outage, it stored the report anyway.

Such lines are now answered with `again`, and stay in the feed's spool. Their distress is heard at once all the same. The price is that no report of an outage is stored while any shard is down.

On three real nodes, a proxy dropped all replies for 78 s, and two nodes were frozen for 6.5 s as the feed began to resend. Of 1,760 reports, 400 were stored twice before, and none after.

A node of 0.13.0 knows no such lookup, which is one reason why an upgrade replaces the feeds last.
