# CAT021's mark for a height off the scale is read as 62 km

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `SourceQualityTest.theMarkForAHeightOffTheScaleIsNoHeight`

Any value was scaled. That one is now left out.
