# A test of calls through a restart failed on a slow machine

- State: fixed
- Kind: tests
- Found by: the full tests, on busy cores
- Test: `SharedAlertsTest.aFeedsCallsAndOneAcknowledgementOutliveAKillARestartOfAllNodesAndARestore`

The test waited for a third open alert, and took that for the call which its feed had spooled. But a restart had taken so long that its radio had been quiet for 30 s, and the third alert rightly said so.
It now counts only calls. The first guess was that day's change to how a source's silence is judged, but the 30 s are older.
