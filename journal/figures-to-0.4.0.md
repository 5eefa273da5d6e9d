# Figures of versions up to 0.4.0

These were the manual's, and are the baseline for later work. Those on faults, long runs and memory have not been taken again.

## Three nodes

Each run had an 8-core AMD EPYC virtual machine of its own for three nodes and the checker, and began as soon as a new cluster
said `ready`. A storm has silent feeds and their flush at 400,000/s, and averages 150,000/s. Memory is the peak of the whole run.

```sh
harbor-watch check --data DIR --scrutiny stream --scenario tessaly-storm --seconds 120 --seed 4100
harbor-watch check --data DIR --scrutiny stream --rate 400000 --seconds 100 --warm-up 50 --seed 1625
```

| load | p99, ms | p99.9, ms | cores | observations a CPU second | largest node, GiB | timely reports unsaved, % |
| --- | --- | --- | --- | --- | --- | --- |
| storm, 17 seeds from 4100, from second 20: median | 131 | 233 | 3.00 | | 1.82 | 0.87 |
| ... worst | 591 | 883 | 4.29 | | 1.90 | 6.0 |
| the same with 0.3.0, in turn on each machine: median | 194 | 339 | 3.54 | | 1.79 | 0.39 |
| ... worst | 1,967 | 3,647 | 4.89 | | 1.89 | 13.8 |
| steady 400,000/s, version 0.2.0, seeds 1625 to 1628 | 47, 50, 49, 99 | 63, 85, 102, 190 | 2.26, 2.30, 2.27, 3.46 | 180,636, 177,436, 177,540, 117,895 | 1.87 to 1.94 | 0, 0, 0, 1.4 |

These machines share their hosts, and their speed varies twofold from day to day. The storms ran on a slow one, 17 at a time.

Below, "now" is commit e27d9ac, which also [compiled sooner](cpu-outside-the-tracker.md), and "before" is 92f3c9d, which has the data path of 0.3.0.
They took turns on a 32-core AMD EPYC virtual machine that ran nothing else. The storm ran for 100 s on 8 cores, with seeds 3301 to 3303, and is measured from second 20.

| storm | p99, ms | p99.9, ms | cores | largest node, GiB | timely reports unsaved, % | p99 with the cold start, ms |
| --- | --- | --- | --- | --- | --- | --- |
| now | 64, 81, 59 | 93, 104, 81 | 2.43, 2.26, 2.00 | 1.64, 1.79, 1.79 | 1.1, 0, 0 | 1,303, 407, 171 |
| before | 62, 68, 49 | 86, 98, 66 | 2.83, 2.58, 2.24 | 1.67, 1.73, 1.63 | 0, 0, 0 | 503, 202, 437 |

No promise was broken. The first run of "now" does not count, for what it refused; the host was short of CPU at times in that round.
With the second seed, both versions missed the same four floors.

An idle cluster with no reader ran on 8 other cores, and was measured for 15 s at a time. With the same compiler options as today, "before"
used 0.28, 0.29 and 0.27 cores 25 s after `ready`, and 0.24, 0.20 and 0.19 after 90 s.

### Against earlier versions

The storm for 100 s, measured from second 50, on 10 cores of a quiet 32-core AMD EPYC virtual machine. Commit a534d43, which lacks
some later changes to the tracker and the router, took turns with 0.1.0. The `first-version` rows are from an earlier series.

| format and seeds | version | p99, ms | cores | largest node, GiB |
| --- | --- | --- | --- | --- |
| binary, 1301 to 1305 | a534d43 | 56, 49, 56, 61, 56 | 2.56, 2.03, 2.25, 2.43, 2.40 | 1.66 to 1.85 |
| | 0.1.0 | 206, 57, 76, 83, 68 | 4.04, 2.59, 2.61, 2.79, 2.90 | 1.68 to 3.25 |
| 301 to 303 | `first-version` | 155, 105, 102 | 3.8, 3.3, 3.1 | |
| JSON in and out, 1311 to 1314 | a534d43 | 77, 154, 84, 97 | 2.55, 2.66, 2.59, 2.50 | 1.69 to 1.78 |
| | 0.1.0 | 281, 145, 106, 104 | 3.63, 3.05, 2.85, 2.91 | 1.83 to 3.47 |
| 301 to 303 | `first-version` | 1,655, 459, 211 | 4.2, 3.7, 3.4 | |

Version 0.1.0 always went first on a fresh machine, which overstates the gain in each first pair. With three clusters side by side on
a host that was short of CPU, the storm's p99 was 75 to 307 ms, and 139 to 351 ms in JSON.
[The journal](ticks-shards-and-collector.md) has the search for a cause.

## A long run

Three nodes and the checker shared three cores of a busy 32-core virtual machine for 45 minutes, with one update stream and one view.
Version 0.2.0 saved 57 million observations at a p99 of 37 ms, and broke no promise that was checked; the picture was not scored.

```sh
harbor-watch check --data DIR --objects 10000 --seconds 2700 --scrutiny stream --officers 1 --no-score --timeline timeline.csv
```

Each minute, `/proc` and `du` were read. Every five, `jcmd PID GC.class_histogram` gave the live heap of two nodes, and the third was
left to collect by itself. A range covers the nodes and the samples.

| for one node | minutes 6 to 15 | minutes 36 to 45 |
| --- | --- | --- |
| resident memory, MiB | 1,212 to 1,465 | 1,231 to 1,373 |
| ... of the third node | 1,225 at minute 10 | 1,231 |
| live heap, MiB | 95 to 125 | 102 to 129 |
| threads | 110 to 112 | 110 to 112 |
| open files | 220 to 251 | 237 to 263 |
| logs on disk, MiB | 180 to 190 | 182 to 193 |
| history on disk, MiB | 9 to 22 | 55 to 69 |
| p99 of 10 s, ms: median and worst | 35 and 136 | 37 and 165 |

Only history grew, by 1.5 MiB a minute, and by one file for each shard every 15 minutes. Version 0.2.0 keeps all those files open;
later ones keep 256 for each shard at most. The run was too short for any history to expire.

## A cold start

Three clusters side by side on that busy host, with seeds 921 to 923, for 100 s from `ready`. "Now" is commit 50d8126.

| load | version | timely reports unsaved, % | p99 of the whole run, ms |
| --- | --- | --- | --- |
| storm | now | 0, 0, 0 | 389, 297, 131 |
| | 0.1.0 | 3.476, 0.046, 0.151 | 2,639, 1,287, 883 |
| storm, JSON in and out | now | 0, 0, 0 | 935, 695, 543 |
| | 0.1.0 | 12.951, 1.061, 2.068 | 6,559, 3,983, 4,047 |
| steady 400,000/s | now | 0.011, 0.101, 0 | 1,039, 1,015, 591 |
| | 0.1.0 | 15.372, 2.148, 1.346 | 5,375, 2,023, 1,647 |

In an earlier run, five nodes that shared two cores with the checker were ready after about 35 s, and then kept a p99 of 0.7 s
with 3,000 objects. [The journal](cold-start.md) says where the time went.

## Against Kafka Streams

Both run in turn on the same 24 cores of a quiet 32-core AMD EPYC virtual machine, at about 409,000/s. The peer is Kafka 4.4 with
`exactly_once_v2`, three replicas, fsync and a standby, running this project's tracker on columnar batches. Both get up to
5 minutes to publish what they have saved.

```sh
testing/kafka-peer/compare --cores 0-23 --systems harbor,kafka --warm-up 35 --steady 15 --fault 0 --rounds 1 --seed 3401
```

| seeds 3401 to 3403 | Harbor Watch | 0.3.0 | Kafka Streams |
| --- | --- | --- | --- |
| p50, ms | 55, 54, 50 | 38, 34, 33 | 509, 491, 391 |
| p99, ms | 95, 92, 87 | 147, 69, 71 | 1,199, 1,011, 859 |
| p99.9, ms | 115, 113, 111 | 215, 90, 98 | 1,439, 1,135, 1,103 |
| cores | 3.23, 3.26, 2.85 | 4.68, 3.97, 3.87 | 7.63, 7.49, 7.32 |
| observations a CPU second | 127,084, 128,220, 138,372 | 87,758, 105,121, 101,964 | 53,790, 55,732, 53,900 |
| largest process, GiB | 1.6, 1.7, 1.7 | 1.7, 1.7, 1.7 | 1.8, 2.1, 2.1 |

The host was short of CPU in 0.3.0's first round. All are measured in their first minute, while their JVMs still compile.

With `--fault 15`, each round then kills a machine. These are commit e27d9ac's:

| seeds 3201 to 3203 | Harbor Watch | Kafka Streams |
| --- | --- | --- |
| longest stall, ms | 282, 283, 225 | 9,734, 5,061, 7,242 |
| worst 10 s p99, ms | 116, 107, 122 | 10,559, 5,695, 7,903 |

With `--rounds 2`, the second round freezes a machine. With seed 1702 and an earlier version, the longest stalls were 175 and 16,337 ms.

Neither lost, doubled or falsely refused a report, or left a timely one unsaved.
This command does not score the picture or look for objects shown twice, so these rounds are not shown to count. Tuned for CPU,
with three partitions, the peer once used only 4.3 cores, at a p99 of 903 ms.

The peer's CPU hardly grows with the rate, but its delay does. In one run each, its p99 was 1.4 s at 620,000/s on 7.1 cores, and
5.6 s at 806,000/s on 7.8. That used `--systems kafka --rounds 1 --fault 0 --rate N`, and the tuning for 400,000/s.
[The journal](kafka-peer.md) has the tuning and what the peer is spared.

## Against the floor

Replicating and fsyncing this load with no consensus takes about 0.4 cores, and a bare tracker that is told each sensor's
errors and sectors about 0.65. The tracker is the largest part of the rest.
[The journal](cpu-outside-the-tracker.md) has a profile, and what was done about it.

## The highest rate

Three separate machines of 8 AMD EPYC cores, with four coasts (240,000 objects) sent by four more. Each figure is what a new cluster
saved in one run of 60 s, its cold start included, before the changes for [fast cameras](fast-sensors.md) and idle nodes.

| offered a second | saved, default settings | `shards_per_node: 4` | `shards_per_node: 6` |
| --- | --- | --- | --- |
| 1,210,000 | 1,160,000 | | |
| 1,610,000 | 1,320,000 | 1,550,000 | |
| 2,020,000 | 940,000 | 1,520,000 | 1,610,000, at a p99 of 1.5 to 1.7 s |

A worker is one thread, which sets the limit. Four shards a node cost 10 to 33% more CPU at 150,000 and 400,000 a second, so the
default is two.

## Faults

At 400,000 reports a second and 60,000 objects, over TLS. Three nodes and the checker each had a virtual machine of 8 AMD EPYC
cores, about 1 ms apart, and the faults were made from outside the machines. The command was
`harbor-watch check --rate 400000 --seconds 300 --scrutiny nodes --outage 252-272`, and each figure is from one run.

| event | longest stall | worst 10 s p99 | target |
| --- | --- | --- | --- |
| A node is killed | 0.35 s | 0.24 s | 1.2 s and 1.5 s |
| A node is frozen for 10 s | 0.57 s | 0.50 s | the same |
| A node is cut off for 10 s | 0.58 s | 0.50 s | the same |
| A node loses power | 0.58 s | 0.64 s | the same |
| A worker with 3 GB of history is killed | 0.56 s | 0.31 s | the same stall as with none |

These are for clients of the other nodes. A client of the node that froze or vanished first has to notice, and saw a stall of up
to 1.4 s.

| event | time | target |
| --- | --- | --- |
| A node with 3 GB restarts, until it serves | 2.4 s | 10 s |
| The same with an empty disk, until there are three copies | 58 s, at a p99 of 0.28 s | 60 s, under 1 s |
| All nodes are killed and restarted, until the picture is live | 5.3 s | 15 s |
| All nodes lose power at once, until the picture is live | 6.9 s | 15 s |

Through the power cuts, none of 121,706,801 saved observations was lost or doubled. After a full outage, working off the
senders' backlog takes about 10 s more, and part of it is refused as overload. The 3 GB came from
`testing/benchmarks/run history.FillHistory`.

### Links, and faults at random

All nodes and the checker shared eight cores of a busy 32-core AMD EPYC. No promise was broken.

| `harbor-watch faults ... --objects 1000` | runs | p99 of the run | slowest observation |
| --- | --- | --- | --- |
| `one-way-out` | 4 | 1.3 to 1.4 s | 1.6 s |
| `one-way-in` | 4 | 0.04 to 0.05 s | 1.6 to 2.5 s |
| `one-link` | 1 | 0.04 s | 0.09 s |
| `partition` | 1 | 1.5 s | 1.7 s |

These are for a client that changes node when it must. One that stayed with the hurt node saw up to 3.5 s in `one-way-in`.

One run of `faults random --minutes 6 --objects 3000 --warm-up 45 --hold 5 --seed 51 --set cell_level=11` passed, with a p99 of
2.3 s. The longest that an object was shown twice was 8 s, which keeps the promise but misses the target of 7 s.

### Overload

`harbor-watch faults overload --objects 12000 --warm-up 30 --hold 10 --no-score`, two runs at a time on a busy 32-core AMD EPYC.

| seed | flood, over what was taken of it | ordinary reports unsaved | p99 of the run | worst 10 s p99 |
| --- | --- | --- | --- | --- |
| 732 | 3.4 times | none | 1.5 s | 2.1 s |
| 735 | 2.6 times | 0.28% | 1.8 s | 2.6 s |

### Upgrading

Three nodes under `harbor-watch check --objects 20000 --no-score`, all on five cores of the same machine. No promise was broken.

| from 0.1.0 to 0.2.0 | result |
| --- | --- |
| One node at a time, with a cell moved 13 times among old and new workers | None of 7,687,310 reports was refused as overload. The longest stall was 0.2 s. |
| All old nodes are killed, and new ones open their folders | The picture stalled for 6.8 s, and 0.4% of the run's timely reports were unsaved. |

`ReleasedDataTest` opens a folder that each release wrote.

### What still fails

These runs had all nodes and the checker on one busy machine of 32 cores.

| command | result |
| --- | --- |
| `faults overload --objects 1500 --flood 300000 --warm-up 30 --hold 10 --no-score`, with all three nodes moved to one core at second 20 | The 3 s promise is broken. Two runs had a p99 of 9.9 and 59 s, with 1.2 and 57% of the ordinary reports unsaved. Three more gave no verdict. |
| `check --objects 15000 --rate 120000`, on a cluster 20 s old that shares four cores with the checker | The nodes are still compiling, and refuse 38 to 60%. |

At full size, `faults` now and then exits with 1 only because [an object was shown twice](figures-of-0.5.0.md#quality).
No run has found an observation lost or applied twice, a version out of order, or a deposed worker
publishing.

## Version 0.5.0 against 0.4.0

The Kafka comparison's Harbor Watch side, in turn, with seeds 8801 to 8803 on 16 cores of an idle machine, at about 405,000 a second.

| | 0.4.0 | 0.5.0 (ea9d104) |
| --- | --- | --- |
| p99, ms | 123, 92, 93 | 105, 105, 111 |
| observations a CPU second | 112,600, 122,000, 126,000 | 108,500, 109,800, 93,600 |
| largest process, GiB | 1.6 to 1.7 | 2.0 to 2.2 |

So 0.5.0 costs about an eighth more CPU for each observation. It stores them, refilters late ones and has more rules; the savings in the log and the tracker did not cover that.
A profile of e3cb1b1 at 400,000 a second: the tracker 36%, applying commits and history on three replicas 15%, encoding the record 5%, the logs' threads 12%, HTTP 8%, the compilers 7%, collecting 5%.
No method had over 3% of its own.
