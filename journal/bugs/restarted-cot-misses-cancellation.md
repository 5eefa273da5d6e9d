# If distress ends while `cot` is down, the 911 alert is never cancelled

- State: open
- Kind: distress
- Found by: an independent test of the feeds
- Test: `CotRelayTest.anEmergencyThatEndedWhileTheRelayWasDownIsCancelled`

The relay knows only what it has shown since it started. A fix needs it to keep that in a file, or the stream to begin with recent
endings. None was tried.
