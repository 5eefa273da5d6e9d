# Of two radars on one link, the second's targets are dropped as repeats

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.twoRadarsOnOneLinkAreTwoSensorsWithNumbersOfTheirOwn`

A target was known by its number alone. Each radar now has its own numbers and sensor name, and a repeat must be near. See
[two-radars-of-one-host-mixed](two-radars-of-one-host-mixed.md).
