# A backup left out what expired while it ran, and the restored cluster claimed to have it

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.whatExpiresWhileItRunsIsAGapForGood`, `KeptObservationsTest.aRestoredClusterGivesAllThatItHasAndReportsEachGapAlsoToItsOwnBackup`

A manifest had one time from which it was complete. It could not tell of what expired during a run or between two, or of what `--skip-damaged` left out.

A manifest now lists its gaps, for observations and for trails. A run that adds one names it, exits with 1, and does not count as the last whole
backup. Between runs, the segments' numbers show whether one was missed, so no clock decides it. Observations and trails are copied side by side,
oldest first, which keeps ahead of expiry.

A restore gives the gaps to every shard. Reads give all that is there, put `oldest` after the last gap, and list `gaps`. Until a restore has finished,
all of the past is a gap. The gaps pass on to backups of the restored cluster.

Holding items back from expiry was the other choice, but a stalled backup could then fill the disks. Holes in a backup that an earlier release made
are not known.
