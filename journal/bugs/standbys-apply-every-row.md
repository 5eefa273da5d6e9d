# Standbys apply every row themselves, since the worker's reads leave its summaries empty

- State: fixed
- Kind: overload
- Found by: the project's own benchmarks
- Test: `TrackChangesTest.aStandbyAppliesNoCommitItselfHoweverOftenItsWorkerReads`

A worker summarised the commits that its own table had yet to see. Admission read that table four times a second, and zones at nearly every step, so a summary covered almost nothing.

A read now leaves the commits held, and a summary covers them whatever has been read. In the counted storm, standbys apply 0.04 rows for a report, where the budget had been 2. See [what standbys cost](../what-standbys-cost.md).
