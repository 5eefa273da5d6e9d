# An export from an archive that was two minutes old came back empty

- State: fixed
- Kind: tests
- Found by: a benchmark of the past
- Test: `ArchiveTest.aYoungArchiveSaysThatItReachesNoObservationYet`

The benchmark's load was too short. A segment is finished after three minutes, and only then archived. The export says from when on the archive may lack observations, and now says "no observations" where it gave a date in the year 73071226.
