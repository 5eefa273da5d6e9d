# `/v1/bearings` drops sensors before there are 500

- State: fixed
- Kind: data
- Found by: an independent test of the feeds
- Test: `StatedLimitsTest.theBearingsOfFiveHundredSensorsAreAllKept`

The cache had four segments, each with a quarter of the limit. It now has one.
