# A second GPS with no fix makes a radar's targets vanish

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.aSpareDeviceThatKnowsNothingBlindsNoRadar`

An unknown value overwrote another device's good one. See [two-radars-of-one-host-mixed](two-radars-of-one-host-mixed.md).
