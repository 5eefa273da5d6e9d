# Times that a spreadsheet rounded, as in 1.71041E+12, are taken as exact

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aTimeThatASpreadsheetRoundedIsNamed`

Only the MMSI was tested for rounding. A time in that form with up to seven digits is now skipped by name.
