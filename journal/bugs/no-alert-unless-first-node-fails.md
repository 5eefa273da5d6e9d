# Failures of the archive raised no alert unless they were on the lowest node

- State: fixed
- Kind: reads
- Found by: an independent test of the archive
- Test: `ArchiveAlarmTest.anyNodesTroubleStandsUntilItPassesOrTheNodeIsDown`

The node that speaks for all knew only its own trouble. Each node now notes its own in the registry.
