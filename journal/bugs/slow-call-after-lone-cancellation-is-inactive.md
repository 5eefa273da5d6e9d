# A slow clock's new call leaves only an inactive alert, if it follows a cancellation whose own call never came

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `DistressSignalsTest.aSlowClocksCallIsActiveAfterACancellationWhoseCallNeverCame`

It remains of [the slow clock's bug](slow-clock-call-raises-nothing.md). If the stated age comes from that clock, the call is in every field one that [its cancellation has overtaken](cancelled-call-leaves-no-trace.md).
The alert is listed, and an officer must close it.
