# A slow clock's new call leaves only an inactive alert, if it follows a cancellation whose own call never came

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aSlowClocksCallIsActiveAfterACancellationWhoseCallNeverCame`, `DistressSignalsTest.aDoubtEndsOnceEachOfItsSensorsHasBroughtTheCancellation`

It remained of [the slow clock's bug](slow-clock-call-raises-nothing.md): after a lone cancellation, a stated age was still trusted. That exception is gone, so another sensor's call raises a warning with `doubt`.

The cost is the same warning for a late relay of a cancelled call, which is the same in every field. It ends by itself once each sensor that brought the call has brought a later cancellation. Before, that held only for a single sensor.

`WatchTest.aCancellationOnOneShardEndsACallThatComesLaterToAnother` asserted the bug. Its call now comes from the cancellation's own sensor.
