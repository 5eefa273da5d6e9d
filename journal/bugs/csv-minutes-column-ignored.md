# A table's columns of minutes are ignored, which puts ships up to 100 km off

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aPositionMaySpanColumns`

The degrees were taken for the whole. `CsvAngle` adds minutes and seconds to whole degrees. Beside `lat_max`, `lat_min` is left alone.
