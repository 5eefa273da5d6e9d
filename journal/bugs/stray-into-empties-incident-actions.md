# One correction with an unused `into` removes all logged actions from incidents

- State: fixed
- Kind: reads
- Found by: an independent test of the archive's fixes
- Test: `IncidentBundleTest.correctionsNotesAndShelvingsOfItsTracksAndAlertsAreAmongTheActions`

Only a merge checks its `into`, but an incident read that of every correction as an id. It now reads only that of a merge.
