# An AIS source that stops sending ships is called well while it sends its own position

- State: open
- Kind: feeds
- Found by: an independent test of the console
- Test: `SourceHealthTest.oneThatStopsReportingShipsIsFlaggedThoughItGoesOnWithItsOwnPosition`

A source went on with only `$GPRMC`, as one with a broken aerial would. Health said that it was well, and silent for 0 s, for five minutes.
`SourceHealth` counts silence from the last byte, and not from the last report.
