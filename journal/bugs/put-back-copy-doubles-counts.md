# After a missing object was put back, archived tracks counted every report twice

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveTest.objectsThatArePutBackCountNothingTwice`

The worker had uploaded the minutes again. Reads now take each chunk once. The test also found an older update given as a track's newest, since the two copies' packs were out of order.
