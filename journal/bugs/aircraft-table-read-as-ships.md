# A table of aircraft was read as nameless ships

- State: fixed
- Kind: feeds
- Found by: an independent test of 0.9.0
- Test: `CsvHeadingsTest.aTableOfAircraftGivesAircraft`

The table reader knew only the columns of AIS. A column for the ICAO address, the squawk or the barometric height now makes its rows aircraft. A height under a plain heading may be in feet or metres, so it is left out, with a note.
