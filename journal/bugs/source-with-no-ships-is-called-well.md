# An AIS source that stopped sending ships was called well while it sent its own position

- State: fixed
- Kind: feeds
- Found by: an independent test of the console
- Test: `SourceHealthTest.oneThatStopsReportingShipsIsFlaggedThoughItGoesOnWithItsOwnPosition`

A source went on with only `$GPRMC`, as one with a broken aerial would. Health said that it was well, and silent for 0 s, for five minutes. Silence was counted only from the last byte.

A source that has reported ships is now also `silent` after four minutes with none, or three of its usual gaps between them.
Other reports do not count so, since a drone's receiver or a DSC radio rightly has none for days.
