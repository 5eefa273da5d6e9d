# A fix to safety texts had drills, acknowledgements and some cancellations raise an alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `AisSignalsTest`

It came with [the fix for dropped MAYDAYs](mayday-dropped-by-decoders.md), and was never released. `MAYDAY CANCELLED. STILL AGROUND` was a new call, `DRILL. VESSEL WILL TURN` was read as a drill vessel,
and the standard acknowledgement put the rescuer in distress. Each phrase is now narrower. The same test found two true calls that 0.8.0 hid too, one that asks whether anybody has received it and one that withdraws a cancellation. Both now raise the alarm.

Free text is judged by rules, so other wordings will be misjudged, and mostly towards an alarm.
