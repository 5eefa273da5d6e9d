# `nmea` and `asterix` never take back a target that went while they restarted

- State: open
- Kind: feeds
- Found by: an independent test of the outputs
- Test: `NmeaRelayTest.aTargetThatWentDuringARestartIsTakenBack`

A person overboard was a `DISTRESS` target, and her track ended while the outputs were down for 5 s. Receivers got no last record, and were left to age her out. The state file has each track's number, but no position from which to write one. Nothing was tried.
