# A table's hemisphere columns are ignored, which puts ships on another continent

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aPositionMaySpanColumns`

No column was known for them. `CsvAngle` takes one that is headed as such, or a pair of N or S and E or W beside the position under any heading. A
lone letter under another heading may be a class, so it does not count.
