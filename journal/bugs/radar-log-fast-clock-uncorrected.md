# A radar's fast clock went uncorrected in a log with rare `RMC`, or with the radar's own `GGA`

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.aFastClockInALogIsCorrectedByFixesThatAreHalfAMinuteApart`, `RadarTargetsTest.aRadarsOwnFixDoesNotVouchForItsClock`

A target could be any time ahead of a receiver that spoke less often than every 10 s, and the radar's own fixes counted as true time. A target may now
lead by the receiver's period, and a fix from the talker `RA` is dated as targets are. What remains is
[radar-log-begins-with-fast-clock](radar-log-begins-with-fast-clock.md).
