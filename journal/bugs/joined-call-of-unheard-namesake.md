# If a casualty with no track and a namesake within 12 km both called, they shared one alert, which the namesake could cancel

- State: fixed
- Kind: distress
- Found by: a reading of [another fix](call-stays-on-near-namesake.md)
- Test: `DistressSignalsTest.aCasualtyThatIsHeardLateGetsItsCallThoughANamesakeHasCalledToo`

Until the casualty is heard, the two calls look like one ship's wrong position and its correction. The alert kept the other place only as a box, and moving it whole would have lost the namesake's call.

A case now keeps the newest call from each of four such places (`CallsFromElsewhere`). While it is fresh, it offers them to every shard each 10 s and at its cancellation, as it does a call with no position. A craft that fits gets an alert of its own.

It passes on three real nodes.
