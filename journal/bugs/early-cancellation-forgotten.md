# A cancelled call can still raise an alarm if its boat had no track and the call comes after its cancellation

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `CallOrderTest.itOutlastsATakeover`, `WatchTest.aCancellationOnOneShardEndsACallThatComesLaterToAnother`, `AlertSimulationTest`

[The fix](placed-cancellation-misses-its-call.md) keeps such a cancellation in the worker's memory. The false alarm still comes, and stays until it runs out, in three cases:

- The shard has changed its worker in between. Only tracks have rows, and a cancellation must start none.
- The call is on a shard that the cancellation's position did not reach.
- The call's `time` is before the cancellation, as when it is under 25 s late and so was not sent anew. It may be a new call from a slow clock, and in doubt the alarm is raised.

No call is hidden. These were not run on real processes.

## The fix

A cancellation is now a row of the shard's record, and is sent to every other shard through the outbox: see [distress as an alert](../distress-as-an-alert.md). That mends the first two cases.
In the third, the call is over if it comes from the cancellation's own sensor. From another it may be new, so it raises an alert that states the doubt.
