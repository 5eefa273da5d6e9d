# A beacon's routine test, read from a table, raised an emergency

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AisCsvDecoderTest.aBeaconsRowWithNeitherPlaceNorStatusIsJudgedByItsTypeAndText`

Any row of a beacon with no position was distress unless its own status said test, and the row of "SART TEST" has no status. A table's safety texts are
now read as those of NMEA are, and a message of a type that has no status signals nothing by its MMSI alone. A row with no type, text or status still does.
