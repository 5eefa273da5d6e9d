# A restarted output on `tcp-listen://` took its targets back before the plotter had reconnected

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `NmeaRelayTest.aTargetThatWentDuringARestartIsTakenBack`

[The first fix](restarted-output-leaves-distress-target.md) sent the last record once, in the first round. It is now repeated for the minute in which the number rests.
