# An export from an archive that was two minutes old came back empty

- State: fixed
- Kind: tests
- Found by: a benchmark of the past
- Test: `ArchiveTest.aYoungArchiveSaysThatItReachesNoObservationYet`

The benchmark's load was too short, and the product is unchanged. A segment is finished after three minutes, and only then archived. The export says from when on the archive may lack observations.
