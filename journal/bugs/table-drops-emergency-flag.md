# An emergency in a table was dropped with no note

- State: fixed
- Kind: distress
- Found by: an independent test with files as people publish them
- Test: `CsvHeadingsTest.anEmergencyMayBeAFlagOrAState`

BaseStation's loggers write the flag as -1, and others as 1 or True. `CsvAircraft` knew four of readsb's words, and took every other value for none. In a table of ships the column was not read at all.

`CsvEmergency` now reads flags and ADS-B's states for both, and names the column if a cell is neither. An unknown value does not mean distress. A squawk or a navigational status that cannot be read is named too.
