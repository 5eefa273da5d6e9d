# After a restore, an incident lacked a MAYDAY that was open at the backup, and named no gap

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `IncidentBundleTest.soIsOneThatHasLostItsTrackOrHasANewOne`

An incident found an alert by its place or its track. A restored alert has no track, and its place is where the casualty had drifted to. One whose craft got a new id was missed alike.

An alert of distress is now also found by the identities of the incident's trails, or, if it has none, by a nameless track with the same emergency. So a far namesake's can be there too.
