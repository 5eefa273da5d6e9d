# A different report with the same sensor, `seq`, cell and millisecond passes for a repeat once in 524,288

- State: open
- Kind: data
- Found by: a review of the code
- Test: `ShardReplicaTest.noOtherReportPassesForARepeat`

The fingerprint has 19 bits for all but the time. [Reused ids](../reused-ids.md) has what each further byte costs. No fix has been tried.
