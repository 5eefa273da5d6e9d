# An incident listed a note twice after merges

- State: fixed
- Kind: reads
- Found by: an independent test of the fixes
- Test: `IncidentBundleTest.aNoteThatHasMovedToAnotherTrackIsListedOnce`, `IncidentBundleTest.soIsOneThatAnAlertHasTakenOver`

After a merge, its undoing and a second merge, a note is on another track than its deed names, and the two were matched by track. They are now matched by
the note's id. Likewise, a merged alert's notes and acknowledgement were listed again for its survivor.
