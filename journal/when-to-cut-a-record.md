# When to cut a record

**The problem.** At 400,000 observations a second, half of the time from a sensor to the stream was spent waiting for the tick. On small nodes 0.5.0 doubled it
to 50 ms for any shard with over 35,000 reports a second, whether or not CPU was short. The aim was a p99 of 40 ms.

Each figure is one run on a quiet AMD EPYC virtual machine. Three nodes shared 12 cores, and `harbor-watch check --scrutiny stream --no-score --seconds 68 --warm-up 45` had four more.
CPU is in ms a second over the three nodes, without the compilers. Runs of one rule differed by up to 11% in CPU and 13 ms in p99, so small differences mean nothing.

| rule | binary, 400,000 a second: CPU | p50 / p99, ms | JSON storm: CPU | p50 / p99, ms |
| --- | --- | --- | --- | --- |
| As in 0.5.0 | 2,428 | 51 / 92 | 1,620 | 30 / 73 |
| **Every beat of 25 ms** | 2,803 | 31 / 62 | 1,762 | 29 / 50 |
| Every beat of 16 ms, which refused some reports as it began | 3,317 | 24 / 54 | 2,064 | 22 / 42 |
| At 1,000 rows or after 25 ms, with no common beat | 3,135 | 20 / 46 | 1,738 | 24 / 44 |
| Every beat, and also at 1,000 rows | 3,389 | 20 / 52 | 1,799 | 26 / 47 |

A later build ran each of these twice. It made no early record in the last third of a beat, or while the worker was over half busy.

| rule | binary: CPU | p50 / p99 | storm: CPU | p50 / p99 |
| --- | --- | --- | --- | --- |
| **Every beat** | 2,564, 2,571 | 30 / 56, 30 / 60 | 1,515, 1,571 | 28 / 48, 28 / 50 |
| Also at 2,000 rows | 2,655, 2,960 | 24 / 50, 26 / 60 | 1,601, 1,736 | 28 / 49, 29 / 51 |
| Also at 1,000 rows (commit 8bd6223d) | 2,732, 2,620 | 20 / 58, 19 / 45 | 1,548, 1,487 | 26 / 50, 25 / 46 |

**The choice** is every beat, and nothing in between. **No rule reached 40 ms.** Early records take 10 ms off the median, but little off the p99, and cost more CPU.
Without the common beat, views could no longer send their frames right behind the commits.

This is a trade: at 400,000 a second the p99 falls by a third, for about 15% more CPU. `tick_ms: 50` buys that back. A worker that is over 60% busy still leaves out every other beat,
on nodes of any size. That threshold was not tuned, and our runs of `faults whole-brief` with and without it were void, since the load generator had too few cores.

| also tried, on eight cores shared with the checker | result |
| --- | --- |
| One shard a node, for two | A quarter to a third less CPU in the logs' threads. At 400,000 a second the p99 was 149 to 237 ms, for 71 to 81. |

**The wrong guess** was that the logs are most of a record's cost. Each further record cost about 3 ms, of which 0.8 were in the threads that write, 0.3 in the links' threads, and 1.5 or more on the shards' own threads.
We did not find out where that part goes.

## A plan for records that follow the load

Nothing of this is built. In one run each at 102,000 a second, a report took 63.8 bytes of log in 0.9.0, and 69.3 early in 0.11.0. Tracks grew from 21.0 to 27.4, and summaries from 10.5 to 14.2.

1. **Shards that follow the load** should beat one journal a node, which saved nothing with two shards. Found with two a node, open more while the mean load stays over half, and close them slowly.
   Count tracks as load too, so that takeovers stay short. A cold start looks like load, and `CellMover`'s ration for newcomers would throttle the new shards.
2. **A record on every beat**, within the log's window. Level 1 must keep to three in flight, for 0.10.0's readers. `Stepper` rebuilds from committed state after a failure, so it must still wait for an empty pipe.
3. **Quiet shards.** `Composer` asks for a prompt record after any update, though heartbeats now tell of commits. `Feeds` rouses empty shards every second while anyone reads.
