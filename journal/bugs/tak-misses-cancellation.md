# If distress ends while `cot` reconnects to TAK, the 911 alert is never cancelled

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CotRelayTest.aTakThatWasAwayIsToldOfTheCancellation`

A cancellation was sent once. Each new connection is now sent the last 1,000 first. What remains is
[restarted-cot-misses-cancellation](restarted-cot-misses-cancellation.md).
