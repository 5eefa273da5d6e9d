# An incident lacks corrections, notes on tracks, zones' names, and shelvings made outside the console

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `IncidentBundleTest.correctionsNotesAndShelvingsOfItsTracksAndAlertsAreAmongTheActions`

The bundle took its actions from alerts alone, and an alert forgets a shelving that has ended. It now adds the notes that stood in the period,
and from the audit log the corrections, notes and shelvings of its own tracks and alerts, from twelve hours before on, without tokens or
addresses. `action_gaps` says what that log lacks, or that it did not answer in 20 s. A request to shelve many alerts does not say which were
refused, so it is listed as `ask_to_shelve`. `zone_names` has today's names, as the console does.
