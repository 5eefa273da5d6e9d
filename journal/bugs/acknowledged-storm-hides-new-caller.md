# Once a storm of calls is acknowledged, a further caller sounds nothing

- State: fixed
- Kind: distress
- Found by: a reading of the code and the manual
- Test: `DistressSignalsTest.anAcknowledgedStormSoundsForAFurtherCaller`

The storm's alert sounded again only after going stale. It now does for each craft that it has not counted, so a sensor that invents identities must be muted.
