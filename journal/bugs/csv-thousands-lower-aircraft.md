# A height of "12,500" feet is read as 12.5

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `AisCsvDecoderTest.marksBetweenThousandsAreNoDecimals`

Each cell chose its own decimal mark. `CsvNumbers` now goes by the mark in the row's position, and reads spaces and apostrophes
between thousands too.
