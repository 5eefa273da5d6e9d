# A Mode S plot with a corrected level is put kilometres off, and doubles the aircraft

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `SourceQualityTest.aCorrectedModeSPlotKeepsItsLevelAndSquawkAndOneWithNoLevelDoubtsItsRange`

The G bit dropped a validated level and squawk, though in Mode S it says only that errors were corrected. They are kept. A transponder's plot that has
no height states an error in range that covers the slant.
