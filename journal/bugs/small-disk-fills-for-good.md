# On a very small disk, a busy node fills it and never saves again

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs
- Test: `DiskRoomTest.aSmallDiskTakesNoLoadThatWouldLeaveNoRoomForItsLargestCheckpoint`

**How it showed.** One node on a disk of 128 MiB got 40,000 reports a second. After 80 s it looped on "No space left", and still did a minute after the load had gone. At 10,000 a second it did not.

**The cause.** A log is cut only after a checkpoint, which is written beside the last one. The reserve for that was a sixteenth of the disk, 8 MiB, and the checkpoints had grown to 36 and 27 MiB.

**The fix.** The reserve is never less than the node's largest checkpoint. The same run now refuses load as `overload` with about 50 MiB free, and saves again once the checkpoints have shrunk.

**What it costs.** Such a disk refuses sooner. On one of 8 GiB or more, nothing changes until a checkpoint passes 512 MiB.
