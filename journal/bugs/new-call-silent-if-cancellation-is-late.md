# A new call stayed under the old acknowledgement if it overtook the last one's cancellation

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes of distress
- Test: `DistressSignalsTest.aNewCallSoundsThoughItOvertakesTheLastOnesCancellation`

The new call passed for a repeat, and a cancellation that is older than the last call was ignored. One that lies between an alert's first and last call now leaves a note, and sounds it again.
