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

## Several records in flight

A worker used to cut its next record only once the last was committed, unless it was full. Between sites a report so waited for up to one round trip more.

`InFlight` now allows a record for each beat that a commit takes, up to ten, or three at level 1. It goes by the quickest commit of the last 2 to 4 s, since distance shows in every commit and a shortage of CPU does not.
Full links, a strain, or a commit that took twice the quickest bring back the old rule.

These are alternating runs of `load.Load --objects 2000 --rate 5000 --sites 3 --round-trip 60 --warm 12 --window 12`, with three nodes on three cores of a very busy machine, and only the quick compiler. The later build has other work too.

| | p99, ms | cores |
| --- | --- | --- |
| One in flight | 447, 327 | 1.13, 1.26 |
| **One for each beat** | 363, 214 | 1.61, 1.44 |

Each pair gained over a round trip, but the pairs differ by as much, so **the aim of 1.5 round trips is not shown.** The price is plain: a far cluster now cuts as many records as a near one.

**What failed.** Without the rule on twice the quickest, a stuttering node 60 ms away had not quite lost its workers after the 2 s that `SlowNodeTest` allows. That margin is still thin.

A record with updates is followed by another a beat later, and we took that for a relic, since heartbeats tell of commits. Without it, readers in `SiteLossTest` waited up to 1.8 s at a takeover, where 1.3 s is allowed,
and `ShortOfTimeTest` refused known ships. Neither was traced, and the extra record stays.

In one run each at 102,000 a second, a report took 63.8 bytes of log in 0.9.0, and 69.3 early in 0.11.0. Tracks grew from 21.0 to 27.4, and summaries from 10.5 to 14.2.

Shards that follow the load have [their own entry](spare-shards.md).
