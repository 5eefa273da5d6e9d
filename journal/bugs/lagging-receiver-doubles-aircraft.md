# A receiver that lagged behind a hub drew a second aircraft

- State: fixed
- Kind: picture
- Found by: an independent check of 0.9.0
- Test: `TransponderTest.aReceiverThatLagsBehindTheSameHubDrawsNoSecondAircraft`

A fix that lies back along its transponder's own route is now known to be late, whichever sensor brings it; see [the transponder's record](../transponder-record.md).
