# An alert with `doubt` stays active though both of the relays that brought its call bring the cancellation

- State: fixed
- Kind: distress
- Found by: a developer
- Test: `DistressSignalsTest.aDoubtEndsOnceEachOfItsSensorsHasBroughtTheCancellation`

A sensor's own order counted only if it alone had brought the call. An alert now ends once each of its sensors has brought a later cancellation.
