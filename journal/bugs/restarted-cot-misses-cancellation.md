# If distress ends while `cot` is down, the 911 alert is never cancelled

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CotRelayTest.anEmergencyThatEndedWhileTheRelayWasDownIsCancelled`

The relay knew only what it had shown since it started. It now keeps its emergencies in a `StateFile`, and after a restart cancels those that the first whole round lacks.
