# If a casualty with no track and a namesake within 12 km both call, they share one alert, which the namesake can cancel

- State: open
- Kind: distress
- Found by: a reading of [another fix](call-stays-on-near-namesake.md)
- Test: `DistressSignalsTest.soItDoesIfTheNamesakeHasCalledToo`

Until the casualty is heard, the two calls look like one ship's wrong position and its correction. Once she is, the alert would have to be split, but it keeps the other place only as a box, without that call's time, sensor or words.
Moving the whole alert would lose the namesake's call. No fix was tried.
