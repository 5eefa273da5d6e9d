# Playback does not mark a time in which full disks let no report be saved

- State: fixed
- Kind: reads
- Found by: an independent test of the core
- Test: `ClosuresTest.closedWaterIsFrozenInPlaybackThoughTheControllerHadNoRoomMeanwhile`

Live views [announce it](nearly-full-disks-empty-picture-unannounced.md). Empty records go on committing, so history found no stall.
One node now notes in the registry, every 2.5 s, the box that each shard has closed for full disks or overload. Playback and incidents add the
last thousand such times to `frozen`, and backups keep them. They could not be stalls, which would misdate the distress that is still saved then.
