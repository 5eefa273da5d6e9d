# After an outage, the Java client gave up most of what it had held, and live reports behind it

- State: fixed
- Kind: stalls
- Found by: the fault suite
- Test: `SenderTest.whatHasWaitedThroughAnOutageIsOfferedUntilItIsSavedAndDoesNotGoAheadOfLiveReports`

One refusal by a cold node gave the whole backlog a deadline that had passed. See [the design](../backlog-after-an-outage.md).
