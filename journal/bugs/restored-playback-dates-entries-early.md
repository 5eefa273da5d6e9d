# After a restore, playback shows a craft in an area during a stall, before any screen did

- State: open
- Kind: reads
- Found by: the audit
- Test: `PlaybackTest.aRestoredShipCrossesABoxesEdgeAsTheStallEnds`

A backup does not say which shard a stall was of, so entries are dated by their reports. `frozen` tells of the stall. A fix needs each stall's shard in the backup.
