# A beacon's test, read from a table, raises an emergency

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisCsvDecoderTest.aTestedBeaconsTextIsNoCall`

Any row of a beacon with no position was distress unless its status said test, and the row of its text has none. Such a row now needs a status. This came with [another fix](csv-squawk-without-position-dropped.md).
