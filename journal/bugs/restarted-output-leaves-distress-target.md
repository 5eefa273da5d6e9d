# `nmea` and `asterix` never took back a target that went while they restarted

- State: fixed
- Kind: feeds
- Found by: an independent test of the outputs
- Test: `NmeaRelayTest.aTargetThatWentDuringARestartIsTakenBack`

A person overboard was a `DISTRESS` target, and her track ended while the outputs were down for 5 s. Receivers got no last record, and were left to age her out.

The state file had each track's number, but no position from which to write one. It now has the last position and time too, which about doubles its size. 0.14.0's file is still read.
