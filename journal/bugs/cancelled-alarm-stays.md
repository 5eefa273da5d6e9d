# A cancelled alarm stays if the call's position was far off, or the ship's clock is fast

- State: fixed
- Kind: distress
- Found by: an independent test of the distress fixes
- Test: `AisSignalsTest.aCancellationGoesToTheShipAndToWhereItsCallPutIt`

A DSC call with a position 11 km off gets a track of its own, often on another shard. The feed sent its cancellation only to the ship's last fix.
It now also sends one to where the last call put the ship. A feed that restarts in between, or a call that moved far between repeats, still leaves that alarm to run out.

A ship whose clock was 2 s fast had marked fixes that were newer than its cancellation, which therefore ended nothing. The feed now dates a cancellation after
the last fix, and the tracker allows the two clocks 5 s (`AlarmLifeTest.aCancellationEndsASignalThatAFastClockHasDated`).
