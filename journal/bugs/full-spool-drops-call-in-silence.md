# On a full disk a feed's waiting call is not spooled, and a restart loses it in silence

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `FeedTest.aReportStaysSpooledUntilItsCallIs`

A failed write of `calls.json` was passed over, and the batch that the call came from was removed all the same. The spool now
holds 1 MiB that it gives up for calls. If that fails too, the call is logged and its batch stays.
