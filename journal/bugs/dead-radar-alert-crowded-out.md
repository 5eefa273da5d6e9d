# A dead radar's alert closes as if it had recovered, once 500 sensors with earlier names are silent

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `SensorAlertsTest.sensorsBeyondTheLimitEndNoAlertAndEachIsToldOfByOneThatCountsThem`

The gateway passed on the first 500 by name, and the shard took the others for heard. It now passes on all. The shard limits only new alerts, and one more counts the rest.
