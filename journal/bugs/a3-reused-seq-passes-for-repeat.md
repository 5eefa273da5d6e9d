# A different report with the same sensor, `seq`, cell and millisecond passes for a repeat once in 524,288

- State: fixed
- Kind: data
- Found by: a review of the code
- Test: `ShardReplicaTest.noOtherReportPassesForARepeat`

The fingerprint had 19 bits for all but the time. It now has 31 more, from a second hash that mixes each field fully, since in the first a change to
one field can cancel a change to the next. Such a pair now passes once in 2^50: if all of a storm's reports were such pairs, once in 89 years. To be
exact it would have to compare whole reports, which [costs far more](../reused-ids.md).

The low half is the old fingerprint, so ids that 0.6.0 and 0.7.0 saved are told apart as before, for the minute that they last.

**The cost.** An id takes 8 bytes for 4, in the log, in checkpoints and in memory. At 400,000 reports a second that is about 110 MB more on a node
that holds every shard, by arithmetic. The first 4 bytes lengthened collections, so these may too.
