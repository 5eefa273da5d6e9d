# A saved report of distress at a shard's edge raised no alert while the neighbour was down

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `AlertDeskTest.aReportOfDistressThatCannotReachItsTrackRaisesItsAlertMeanwhile`

For a second after a shard has lost its majority, its neighbours still forward reports to its tracks. Those wait in the outbox, and only the shard that applies a report heard its signal.

A worker now hears the calls in any transfer that has gone unanswered for 2 s (`StalledCalls`), as it does a call whose shard is silent. The two alerts become one when the neighbour returns.
So a slow change of worker can show such a call twice for a moment. Raising an alert for every forwarded signal was rejected, since that would happen at every edge.

The case that showed it passes on five real nodes. At first, an alert that was closed in the outage sounded again when the report arrived; its close now goes by its place (`AlertDeskTest.ifThatIsClosedTheReportRaisesNoOtherOnceItArrives`).
See also [nameless reports](stalled-nameless-call-sounds-twice.md).
