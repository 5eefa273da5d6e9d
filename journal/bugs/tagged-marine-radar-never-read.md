# A marine radar whose sentences have tag blocks is not recognised

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `RadarTargetsTest.aRadarBehindTagBlocksIsRecognisedAndPlacedByAnotherSourcesFix`

`Format` wanted the sentence at the start of its line. It now allows any prefix, as the decoder does.
