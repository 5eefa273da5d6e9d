# A fair Kafka Streams peer

**The problem.** The speed goal is set against Kafka Streams: a third of its CPU at a fifth of its p99. The first baseline
(8.9 cores and a p99 of 1.8 s at 400,000 a second) sent one record for each observation, kept a key for each object and did
no tracking. Beating that would prove little, since an expert would not build it so.

**What the peer is.** Kafka 4.4.0 on three machines, each a broker, a controller and a Streams instance; `exactly_once_v2`,
three replicas, fsync on every append, one standby. It runs our tracker on our simulator's traffic, judged by our checker.
Machines talk over mutual TLS and loopback clients use none, as in Harbor Watch. It got every trick that we use ourselves:

- Records are our columnar batches, not single observations. Kafka's cost is mostly per record.
- The changelog is a snapshot and the steps since, not a key for each track.
- A task steps once for each commit. Input waits in a cached store, so that a commit forced by a rebalance loses nothing.
- Parcels and ghosts have a topic of their own, so that their open transactions do not hold observations back.

**What it is spared.** Its client judges lateness and routes, off the measured cores. It keeps no history, serves no views,
validates nothing and never moves a cell. Its output is not checked for rising versions across a handoff, since partitions
are read in no common order.
Harbor Watch keeps history during the runs, and is charged for it.

**Tuning.** One run each at 409,000 a second: 30 s of warm-up and 18 s measured, servers on 24 cores of a quiet 32-core
AMD EPYC, one disk for all. The first row was also the machine's first run, so it is probably too slow.

| change from 6 partitions, 2 threads a machine, a step of 100 ms | p50 ms | p99 ms | cores |
| --- | --- | --- | --- |
| none | 575 | 1,175 | 7.7 |
| step 50 ms | 323 | 647 | 7.0 |
| step 200 ms | 321 | 719 | 6.0 |
| 3 partitions, 1 thread, step 50 ms | 419 | 903 | 4.3 |
| 1 thread | fell a minute behind; see below | | |
| lz4 on both producers | 367 | 735 | 6.5 |
| one request in flight, linger 100 ms | 345 | 655 | 6.6 |
| 1 replica fetcher and 8 I/O threads, in place of 4 and 16 | 459 | 867 | 5.6 |
| no fsync (not a candidate) | 182 | 391 | 6.6 |
| Harbor Watch at 2f2337f | 35 | 74 | 4.9 |

The step hardly matters: a transaction is a chain of replicated, fsynced writes and outlasts it, and an observation at a
cell's edge needs two. No setting is best at both latency and CPU, so the comparison runs two tunings.

**What failed.**

- At first the p99 was 19 s at only 30,000 a second. When a commit outlasts the punctuation interval, Streams halves its
  batch down to one record, and then commits once for each. A task now gathers input for at least 8 ms before it steps.
- With one thread, on a host that was briefly starved, there were 15 rebalances and a task fell 66 s behind. The likely
  cause was a backlog taken in one step, which outlasts the transaction's timeout on every retry; steps are now bounded.
  The checker also found observations applied twice in that run. Ids expired by the clock, before the lagging task had
  read their repeats; they now expire by the input's times. Both were faults of our application, not of Kafka.

**The comparison at 40a23c2** (`testing/kafka-peer/compare --cores 0-23`, same machine). Two rounds: the first kills a machine and
the second freezes one.

| | Harbor Watch | peer, 6 partitions, step 50 ms | peer, 3 partitions, 1 thread, step 100 ms |
| --- | --- | --- | --- |
| p50, ms | 36 / 33 | 417 / 327 | 11,199 / 7,455 |
| p99, ms | 86 / 64 | 803 / 683 | 15,167 / 41,471 |
| cores | 4.6 / 4.0 | 7.2 / 6.3 | 4.4 / 4.3 |
| largest process, GiB | 3.6 / 2.8 | 2.2 / 2.2 | 2.1 / 2.1 |
| longest stall, ms | 478 / 1,124 | 4,970 / 14,190 | 7,347 / 19,799 |
| p99 of the worst 10 s, ms | 287 / 1,031 | 33,023 / 37,887 | 38,143 / 49,919 |
| timely reports not saved | 1.52% / 0.06% | none | none |

Harbor Watch has a ninth of the peer's p99 and a tenth of its stall, but uses two thirds of its CPU, not a third. Three
things in that table are not settled:

- Harbor Watch's first round left over 1% of timely reports unsaved, so by our own rule it does not count. Whether the cold
  start or the kill caused that was not recorded.
- The last column fell behind before any fault. Its step of 100 ms was an untried guess, and the only other run with one
  thread and that step failed too. The command now uses 50 ms, which kept up during tuning; that was not run again.
- After a fault the peer never caught up. The checker waits 30 s after sending ends, and then reported 0.08 to 6 million
  observations as `LOST`. Its examples are from the last ten seconds, so this looks like backlog; at 20,000 a second a kill
  lost nothing. The cause of the slow catch-up was not found, and may lie in our application. So the peer's stalls can be
  quoted, but its p99 after a fault is no verdict on Kafka.

**The comparison at 6296bb8**, on a quiet machine of the same kind, with
`--cores 0-23 --systems harbor,kafka --warm-up 35 --steady 15 --fault 15`. Seeds 901 and 902 ran as two rounds of one command
and 903 as another. The faults were a kill, a freeze and a kill. The tuning for CPU was not run.

| | Harbor Watch | peer, 6 partitions, step 50 ms |
| --- | --- | --- |
| p50, ms | 33 / 32 / 33 | 429 / 333 / 523 |
| p99, ms | 70 / 63 / 64 | 1,007 / 683 / 1,031 |
| p99.9, ms | 115 / 78 / 85 | 1,223 / 835 / 1,255 |
| cores | 3.99 / 3.60 / 3.92 | 7.74 / 7.06 / 7.42 |
| largest process, GiB | 1.6 / 1.7 / 1.7 | 1.9 / 2.2 / 2.2 |
| longest stall, ms | 188 / 1,095 / 218 | 9,308 / 15,848 / 6,549 |
| p99 of the worst 10 s, ms | 113 / 999 / 76 | 31,231 / 19,071 / 17,663 |
| timely reports not saved | 0.00% in each | 0.00% in each |
| breaches | none | `FALSE_REFUSAL` in each; `LOST` in the first |

Harbor Watch now uses a little over half of the peer's CPU, which is still not a third. Part of that change is the peer's: it
used more than before, perhaps because the warm-up was 10 s shorter. The command scores neither side's picture.

**The peer's highest rate**, at the same commit and tuning, with `--systems kafka --rounds 1 --fault 0 --rate N`: one run each,
35 s of warm-up and 15 s measured. All had `FALSE_REFUSAL`; see below.

| `--rate` | seed | seen a second | p50 ms | p99 ms | cores | |
| --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 906 | 509,539 | 451 | 895 | 7.34 | |
| 600,000 | 905 | 620,042 | 493 | 975 | 7.45 | Its p99 was over 1 s until about second 40, and still falling. |
| 800,000 | 904 | 183,574 | 349 | 1,719 | 8.18 | It fell a minute behind, and the rest was reported as `LOST`. |

So 600,000 is the highest that passed, and it is a soft figure. The peer's p99 lies near 1 s at all of these rates, and was over
it in two of the three rounds at 400,000. Nothing between 600,000 and 800,000 was tried, and the host was short of CPU at times
in the run at 800,000. The peer used only a third of its 24 cores, so more partitions and threads may well carry more.

**`FALSE_REFUSAL` and `LOST` were our doing, not Kafka's.** The checker judged rightly what it was shown. All the runs above had
these faults, so their stalls and their figures for a peer that fell behind are unfair to it.

| fault | effect | now |
| --- | --- | --- |
| The peer's client called every report over 30 s old late, also a repeat of a saved one. | `FALSE_REFUSAL`, with or without a kill | It remembers what was acknowledged. |
| A task gave the tracker the wall's time, so a backlog looked like late reports. | They cost about 18 µs each in place of 4, so the backlog grew. Steps of 3 s then outlasted the transaction. | The tracker's clock trails as the task does. |
| The comparison waited 30 s for the backlog. | `LOST` | It waits up to 5 minutes, for both systems. |
| The brokers deleted input after 60 s, read or not. | A task a minute behind could really lose it. | Input is kept for the run. |
| A takeover forgot the sensors' biases, which Harbor Watch keeps. | Probably the jump from 76,000 tracks to over 100,000 after a kill | They are in the store. |

To isolate the clock, two peers ran side by side on 12 cores each, with seed 1701 and a kill. On the wall's time, one was 20 s behind
before the kill and 110 s at the end, with 11 million observations unpublished. The other drained within 15 s of the last send.
With all five changes, four rounds had no breach, and the stall after a kill was 4 to 8 s, where it had been 8 to 18.
The peer then kept up at 800,000 a second, though its
one run at 600,000 had a p99 of 1.4 s, and not 975 ms. The tuning was not done again.

**The wrong guess** was that Kafka's CPU cost is inherent. With batches as records, most of it goes, and what is left is
largely what we pay too: the tracker, TLS and three copies. No tuning that we tried brought its latency near ours.

Not tried: `group.protocol=streams`, RocksDB stores, more than 6 partitions, a balanced cell map, separate disks.

## After the cheaper tracker, log and records

Release 0.4.0 and de481b5 ran in turn, on seeds 9901 to 9903, each against a peer with its own tracker. 0.4.0 stores no observations.

| | observations a CPU second | the peer's | ratio | p99, ms | largest process, GiB |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 104,000, 129,300, 142,900 | 56,300, 56,300, 61,300 | 1.85, 2.30, 2.33 | 132, 94, 88 | 1.6 to 1.7 |
| de481b5 | 157,200, 157,700, 156,400 | 57,300, 61,300, 55,000 | 2.74, 2.57, 2.84 | 89, 87, 86 | 2.1 to 2.2 |

The gain over 0.4.0 is 1.22 times by the medians, and only 1.09 in the last pair. Over 29cc4aa, which had 97,000 to 114,000, it is about 1.5 times: from the tracker's [report path](tracker-report-path.md)
and [upkeep](tracker-upkeep.md), [the bytes](bytes-path.md) and [the log](append-cost.md). An observation now costs 6.4 µs, and 3.5 times the peer needs 4.9. Those entries' rooflines add up to about 2.

## Making it keep up with 0.14.0's tracker

[With 0.13.0's tracker](figures-of-0.13.0.md#against-kafka-streams) the peer ran 12 to 23 s behind, so only its CPU compared. These runs are of 2ce4349d, with the servers on 12 cores of an EPYC whose other cores ran other benchmarks.
Each had 35 s of warm-up and 15 s measured.

| a second | seed | tuning | p50, ms | p99, ms | cores | Harbor Watch: p99, ms; cores |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 1400 | 6 partitions, 2 threads a machine | 35,583 | 48,127 | 10.1 | |
| 400,000 | 1400 | 12 partitions, 4 threads | 15,679 | 23,423 | 10.8 | |
| 200,000 | 1401 | The same | 487 | 1,019 | 7.7 | 47; 2.1 |
| 200,000 | 1402 | The same, while the host withheld 46 CPU seconds | 14,271 | 27,135 | 10.8 | 50; 2.4 |
| 200,000 | 1403 | The same | 417 | 2,799 | 8.4 | 48; 2.3 |

The one run that kept up well would make Harbor Watch 3.7 times as thrifty. That would flatter it: twelve threads that commit every 50 ms are dear at any rate.

**The wrong guess** was that our application had become slow, in its store or its set of ids. Six tasks were driven with no broker at 400,000 a second. They took 3 to 5 µs a report once warm, 88% of it in the tracker,
and the busiest needed half a core. But in their first seconds they took 9 to 13 µs.

**The cause seems to be the timeouts,** which are set for a quick failover: 3 s for a transaction, and 2 s for a session. A cold step outlasts them, the task is thrown away and restored, and its backlog makes the next step longer.
On two starved cores at 20,000 a second, the logs named `InvalidProducerEpochException` 136 times, and threads were given their tasks 17 times. With long timeouts, and a step of 100 ms, there was no such exception, and each of the six threads got its tasks once.
The comparison with no fault therefore lengthens them. That costs the peer its quick failover, which that comparison does not test.

With them, 6 partitions, a step of 100 ms and 45 s of warm-up, it kept up at 200,000 a second, on 5.85 cores against our 1.93. [Performance](../docs/performance.md#against-kafka-streams) has that pair, and there was time for no second.
At 400,000 its p50 was still 10.5 s and its p99 21 s, on 7.9 cores. So the timeouts were not the whole cause, or its cold backlog needs longer to drain. A longer warm-up was not tried.
