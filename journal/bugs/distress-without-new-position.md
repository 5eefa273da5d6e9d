# A MAYDAY or a DSC alert is never shown if no position follows it

- State: fixed
- Kind: distress
- Found by: an independent test of the formats
- Test: `AisSignalsTest.aCallWithoutAPositionIsPutWhereItsShipWasLast`

Decoders only stored such a call for the next position. `Signals.report` now makes an observation at the craft's last position, under the call's own
time, with an error that grows at the craft's speed. A beacon's report without a fix, and a CoT event in distress at 0, 0, had the same fault and take
the same way. So a file decodes to one more observation for each call.
