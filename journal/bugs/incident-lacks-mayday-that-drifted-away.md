# An incident lost a call once its caller had given a position outside the area

- State: fixed
- Kind: reads
- Found by: an independent test of the clients
- Test: `IncidentBundleTest.aCallThatHasSinceComeFromElsewhereIsThere`

Only the alert's newest place was tested. Its other places now count too, and so does the one that it had before its track was lost.
