# An incident lacked a note that was removed later, if its ship had it from an earlier track or for over 12 hours

- State: fixed
- Kind: reads
- Found by: an independent test of the clients
- Test: `IncidentBundleTest.aRemovedNoteIsThereIfItsShipHadItByHerIdentityOrFromTheDayBefore`

Such a note is only in the audit log, which names its track. That track's identity is now looked up, and the log is read from a day before the period. [Older ones](incident-lacks-old-removed-note.md) were added later.
