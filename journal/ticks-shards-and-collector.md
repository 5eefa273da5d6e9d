# The tick, the number of shards, the collector and the changelog

**The problem.** Four settings trade latency against CPU or memory, and each had been chosen on paper.

**Method.** Commit d6d83dc. Each variant had an 8-core AMD EPYC virtual machine of its own, holding three nodes and the
checker, and took turns there with the default, three times each on a fresh cluster:
`harbor-watch check --rate 400000 --seconds 55 --warm-up 30 --no-score --scrutiny stream`. The machines were crowded and
grew quieter as the runs went on, and the default always went first, so small gains for a variant are not real. Every run
refused 4 to 33% during its cold start at that rate; these figures compare variants, and are not headline figures.

| variant | cores: default | cores: variant | p99 ms: default | p99 ms: variant |
| --- | --- | --- | --- | --- |
| `tick_ms=10`, for 25 | 4.87, 4.45, 4.05 | 5.97, 5.24, 4.93 | 155, 129, 107 | 355, 156, 88 |
| `tick_ms=50` | 5.62, 4.23, 4.09 | 3.70, 3.89, 3.99 | 1,003, 109, 96 | 118, 147, 144 |
| a fixed tick (as in b68a770) | 4.45, 4.40, 3.75 | 3.99, 4.07, 4.50 | 189, 108, 78 | 99, 93, 128 |
| 1 shard a node, for 2 | 4.71, 4.70, 4.27 | 4.14, 4.12, 3.73 | 161, 130, 104 | 168, 142, 96 |
| 4 shards a node | 5.00, 4.61, 4.43 | 4.70, 4.74, 4.58 | 178, 112, 120 | 127, 98, 100 |
| generational ZGC, for G1 | 5.82, 5.71, 4.93 | 4.77, 4.55, 4.72 | 1,991, 739, 217 | 179, 161, 126 |

**The tick.** 25 ms stays. Halving it costs a fifth more CPU for nothing in the tail, and doubling it saves little and puts
p99 at the 150 ms target. A fixed tick cannot be told from the adaptive one at peak, but 15 s after its start an idle cluster
used 1.5 to 1.9 cores against 0.5 to 0.6, compiling included. The adaptive tick stays.

**Shards.** One a node saves an eighth of the CPU, but a worker is one thread, so shards are also the ceiling. On three
separate 8-core machines with four coasts, two a node topped out at 1.2 to 1.3 million a second with half the cores idle.
Four a node, with ZGC, took 1.6 million on 5 to 6 cores each. No one number suits 2 cores and 8, so it became the setting
`shards_per_node`. The default stays at 2, with which all the fault tests were run.

**The collector.** The row above looked decisive, and was mostly a noisy machine. We ran it again at 4032358 on nine machines,
swapping the order:

| | G1 | ZGC (`SoftMaxHeapSize=2g`) |
| --- | --- | --- |
| 400,000/s, p99 ms | 72, 85, 109, 111, 112, 130, 174, 803 | 65, 82, 87, 102, 129, 137, 156 |
| 400,000/s, largest node, GiB | 2.5 to 4.4 | 2.4 to 2.5 |
| `tessaly-storm`, p99 ms | 57, 62, 70, 136 | 49, 52, 89, 99 |
| `tessaly-storm`, largest node, GiB | 1.7 to 2.4 | 2.4 |
| runs in which some shard changed epoch | 1 of 12 | 2 of 11 |
| worst share refused in a cold start | 7.6% | 24% |

ZGC has the better worst case and bounds memory, at the same CPU. In a storm, the main job, they are level, and ZGC had the
worse cold starts and no fewer elections. G1 stays. ZGC is worth another look with the whole fault suite behind it.

**The changelog: rows, or assignments that standbys filter again.** Only rows were built. The profile gave the other design
no room to win: at peak the whole log costs 0.6 to 0.8 cores, mostly per append, and filtering costs about 0.25 cores on
the worker, so repeating it on two standbys would add 0.5. Assignments would also need the raw reports in the log, which
are nearly as large as the rows, and every node that serves the picture would have to filter to publish.

**The wrong guess** behind all four was that the log would be the top cost, as it was in the spikes. It is the tracker, at
about 4 µs an observation against the prototype's 1.6: it infers the sector markers, air-or-surface hints and sensor errors
that the prototype was given.
