# An incident lacks a note that was written over a day before its period and has been removed since

- State: open
- Kind: reads
- Found by: a review of the fix for removed notes
- Test: `IncidentBundleTest.soIsOneFromTheWeekBefore`

A note can last 30 days, but [only one day of the audit log](incident-lacks-removed-note.md) is read, since a month of it in an archive would hold up each export. A cure would record the note with its removal. That was not tried.
