# `collision` warns late or never of a ship in a steady turn

- State: fixed
- Kind: rules
- Found by: a measurement on recorded traffic
- Test: `EvidenceTest.aShipInASteadyTurnIsWarnedOfWhatLiesOnItsCircle`

It looked ahead along straight lines only. It now also follows a turn that has been steady over three stretches of 5 s or more, for as long again as that has lasted (`Helm`).
The rate alone was not enough: the tracker's course lags by 9° in a turn of 1° a second, so the lag is measured from the positions. Such a ship now has about 70 s of warning, where it had 8 s at most.
On recordings from New York, California and Denmark, `zones.FalseCalls` counts the same 11, 4 and 0 alerts as before. It is no help where [reports are a minute apart](turn-between-reports-is-not-foreseen.md).
