# An incident lacked a note that was written over a day before its period and had been removed since

- State: fixed
- Kind: reads
- Found by: a review of the fix for removed notes
- Test: `IncidentBundleTest.soIsOneFromTheWeekBefore`, `PastNotesTest.theOldestGivesWayToAStatedGap`

A note can last 30 days, but [only one day of the audit log](incident-lacks-removed-note.md) is read, since a month of it in an archive would hold up each export.

A note that has stood for over a day now goes to the table `past-notes` before it is removed or replaced. That has room for 2,000, and the time of any older ones is in `action_gaps`.
It was rerun on a real node, across four days of its clock.
