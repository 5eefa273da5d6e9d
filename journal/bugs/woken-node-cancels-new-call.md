# A node that wakes from a pause applies an old cancellation as new, and ends a real alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AlertsTest.aCallIsDatedByItsTimeAndItsAgeHoweverOld`, `CallOrderTest`

A node was paused for 13 s just as a boat cancelled, and the boat called again meanwhile. The request had only an age, so the node dated it by its waking.

The fix for [true times](calls-out-of-order-after-outage.md) cured it, and the tester's case passes on real processes. A sender that gives only `age_ms` was [a bug of its own](paused-node-cancels-newer-call.md).
