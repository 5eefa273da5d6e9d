# One sender's old calls keep every new call out of `/v1/emergencies`

- State: fixed
- Kind: distress
- Found by: an independent test of the limits
- Test: `AlertsTest.oneSensorsFloodKeepsNoOtherCallOutOfTheEmergencies`

The list kept the oldest 1,000. Sensors now take turns, each with its newest unacknowledged call first, and `omitted` counts the rest.
