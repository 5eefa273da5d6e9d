# A syslog stamp's hour is read as the year

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aLoggersStampIsReadForWhatItIs`

In "Mar 14 09:15:10" the 09 passed for a year. A short number between a space and a colon no longer does, so the stamp is a time of day. Beside it,
ctime's form is read, a signal level such as -12 is no longer a zone, and a two-digit year with dashes gets a note.
