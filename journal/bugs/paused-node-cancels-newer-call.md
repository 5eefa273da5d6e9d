# A node that wakes from a pause dates a waiting cancellation as new, and ends a later alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the known bugs
- Test: `AlertsTest.aNodeThatWasPausedTakesAllButTheCancellationsThatItCannotDate`

An entry with no `time` was dated when the node read it. For 6 s after standing still for over a second, a node now answers 503 to such a cancellation, and still takes the body's other entries. The cost is a resend.
