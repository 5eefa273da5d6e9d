# A table's HHMMSS is read as a spreadsheet's day number from 03:00 to 08:00

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aTimeOfDayIsNotTakenForASpreadsheetsDay`

The time column was tried alone first. `CsvTimes` now takes a day number only if it agrees with the date column, and restores the zeros that a
spreadsheet strips. With no date column it says what it assumed.
