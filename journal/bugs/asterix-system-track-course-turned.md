# A CAT062 track in x and y gets a course that is some degrees off

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `SourceQualityTest.aSystemTracksVelocityIsByTrueNorthWhereItIs`

The velocity was turned as the position is, but its y axis already points to true north at the target.
