# A radar's targets are dropped if its GPS has a source tag of its own

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.aRadarBehindTagBlocksIsRecognisedAndPlacedByAnotherSourcesFix`

See [two-radars-of-one-host-mixed](two-radars-of-one-host-mixed.md).
