# The cancellation of a call with no identity is answered `over`, and does nothing

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressSignalsTest.aNamelessCallIsCancelledFromItsPlaceAndARoughOneSwallowsNoOther`

Only calls were matched by place, and a rough one swallowed all within its error. See [whose a signal is](../whose-signal.md#whose-a-signal-is).
