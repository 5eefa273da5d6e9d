# After a restore, playback shows a craft in an area during a stall, before any screen did

- State: fixed
- Kind: reads
- Found by: the audit
- Test: `PlaybackTest.aRestoredShipCrossesABoxesEdgeAsTheStallEnds`

A backup does not say which shard a stall was of, so entries were dated by their reports. A chunk with a point in its shard's stall now gets
a phase that begins as the stall ends, and a restored track is held up by just those stalls. That is no new format. Minutes that an earlier
release has backed up do not have the fact at all; `frozen` tells of their stalls. The test now also restores the backup's gaps, as `restore` does.
