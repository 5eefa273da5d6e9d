# A radar's log with times is not recognised

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.aRadarBehindTagBlocksIsRecognisedAndPlacedByAnotherSourcesFix`

See [tagged-marine-radar-never-read](tagged-marine-radar-never-read.md).
