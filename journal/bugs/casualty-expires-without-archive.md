# With no archive, a casualty's observations expire with all others

- State: fixed
- Kind: data
- Found by: reading the defaults
- Test: `CasualtyRecordsTest.aCasualtysObservationsOutlastTheirRetentionAndTheNodeThatCopiedThem`

Holds are the archive's, and the default is to have none. At full load `history_gib` lasts from 40 minutes to 3 hours, so the record of a distress could be gone before its search was over.
The casualty's own observations are now [copied to every node](../casualties-without-an-archive.md).
