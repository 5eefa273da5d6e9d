# A sensor that was forgotten within a minute of its last report was flagged as silent again

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `SensorWatchTest.aSensorThatWasJustHeardStaysForgottenUntilItReportsAgain`

`sensor forget` only removed the sensor's habits. The next round took a sensor that had none, and was heard in the last minute, for a new one.

The time of forgetting is now kept for a while, and only a later report makes the sensor new. A round that was under way can no longer put the habits
back.
