# A backup could record a gap that was too narrow, or one that was none

- State: fixed
- Kind: reads
- Found by: a reading of the code
- Test: `BackupRunTest.aRunUnderAFastClockDoesNotNarrowTheGapThatFollows`

There were three ways. They were found by reading and are covered by tests, but were not first shown on a cluster.

- A gap began at the last run's time, which is too late if that run's clock was fast. It now begins after the last observation that the folder holds, if that is earlier. If the
  sensors' clocks were as fast as the cluster's, the start is still too late by that much.
- A quiet shard's last segment, which 0.6.0 had copied while it was open, counted as missed once it expired. For such a shard the times now decide.
- During a restore all the past counts as a gap, and a folder never forgets one. A cluster now refuses a backup until its restore has ended or is given up.
