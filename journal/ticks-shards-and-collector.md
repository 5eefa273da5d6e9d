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

We later thought of making a new cluster's default follow the cores, which means four a node on 8 cores. At 0c1a634, four
8-core AMD EPYC virtual machines each held three nodes and the checker, and ran both settings, two of them in each order:
`harbor-watch check --rate N --seconds 70 --warm-up 40 --no-score --scrutiny stream`, with seeds 1500 to 1503.

| load | cores: 2 a node | cores: 4 a node | p99 ms: 2 | p99 ms: 4 |
| --- | --- | --- | --- | --- |
| idle | 0.257, 0.187, 0.155, 0.256 | 0.314, 0.223, 0.158, 0.355 | | |
| 150,000/s | 2.02, 1.71, 1.67, 2.17 | 2.41, 2.01, 2.22, 2.87 | 47, 40, 40, 53 | 42, 41, 42, 54 |
| 400,000/s | 3.11, 2.57, 2.59, 3.27 | 3.43, 3.42, 2.91, 4.21 | 88, 62, 54, 85 | 62, 71, 54, 95 |

Four cost 18 to 33% more CPU at 150,000/s and 10 to 33% at 400,000/s, and about 0.3 GiB more a node, for the same p99.
That is too much to charge everyone for a ceiling that few reach, so the default is still 2.

**An idle cluster.** It woke threads 2,700 times a second. Of its 0.31 cores in one profile, the logs took 0.14, the compiler
0.07, links between nodes 0.03, and polls by the router, the picture and the reconciler 0.045. Three things changed:

- A shard with no tracks, and no message for 10 s, commits every 2 s. A longer tick for all would have slowed the picture's
  own test for a silent replica. So a node with a reader rouses a shard that has been silent for 300 ms, with a barrier, and a
  cluster that is watched ticks as before.
- The router polls only while a request is open, and the picture a quarter as often while it has no readers.
- The reconciler runs on a change, while something is unsettled, and otherwise once a second.

Each figure is a new cluster's three nodes, over 15 s that began 25 s after `ready`, on 6 cores of a busy 32-core virtual
machine. The versions took turns.

| version | cores: before (e0bb7d9) | cores: after | wake-ups a second, after |
| --- | --- | --- | --- |
| a 1 s tick, and the reconciler as it was | 0.387, 0.411, 0.353 | 0.274, 0.260, 0.249 | 1,400 |
| the same, as the machine grew quieter | 0.338, 0.258, 0.390 | 0.221, 0.217, 0.225 | 1,400 |
| 0c1a634 | 0.332, 0.277, 0.292 | 0.234, 0.205, 0.179 | 1,290 |

That is a third less, but the machine matters as much: two of the four machines above were just over the target of 0.25. What is
left is the logs' heartbeats, gossip, and the compiler, which is still a quarter at that age. The first two are the failure
detectors, and were left alone. An open reader brings the idle commits back; that case was not measured.

| on an empty cluster that had been left alone for over 12 s | before, ms | after, ms |
| --- | --- | --- |
| A request to all shards is answered | 24, 18, 15 | 23, 15, 20 |
| The same just after a node freezes, three times running (each false alarm adds patience) | 538, 835, 1,205 | 564, 1,004, 1,304 |
| The same in another run, with the 1 s tick | 551, 1,003, 1,113 | 475, 839, 1,172 |
| An update stream opens | 53 | 36 |
| Longest gap between cursors, and oldest frame of a view, in 25 s | 255, and 257 | 259, and 254 |
| A silent aircraft's track ends | 75,119 | 75,156 |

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

**The young generation.** A node with 0.3 GiB of live data held up to 4.4 GiB. After a slow pause G1 shrank the young generation,
to 150 MB. Commits, which the picture keeps for 1.5 s, then outlived it, 120 MB of them a second went to the old generation,
and a marking cycle grew the heap to fit that garbage. The young generation is now fixed at 768 MB, and the heap grows only
when it is nine tenths full or collections take a fifth of the time.

The command was the one above, on 9 cores of a machine whose other work died down as the runs went on. They are in order.
"New" also has [the batches](history.md), and the two profiled runs are marked.

| version | largest node, GiB | collector, cores | all, cores | p99, ms | p99 with the cold start, ms |
| --- | --- | --- | --- | --- | --- |
| 4cca38d, profiled | 4.40 | 0.46 | 5.03 | 171 | 385 |
| the same with the new options, and a 1.5 GiB heap to start | 1.67 | 0.06 | 3.29 | 55 | 141 |
| new with a short tail, profiled | 1.55 | 0.06 | 4.19 | 90 | 499 |
| new | 1.73 | 0.11 | 3.77 | 77 | 727 |
| 4cca38d | 3.41 | 0.20 | 3.98 | 88 | 623 |
| new, for 240 s | 2.23 | 0.08 | 2.53 | 48 | 53 |
| 4cca38d | 2.60 | 0.09 | 2.81 | 56 | 86 |
| new | 1.71 | 0.06 | 2.57 | 48 | 76 |

The price is a node that holds 0.9 to 1.1 GiB when it says `ready`, for mostly 0.7, and fewer but longer pauses in a cold start:
up to 186 ms on the busy machine, for 135. The short tail kept commits for only 250 ms while every reader was prompt. With the
young generation fixed it saved nothing that we could measure, and was dropped.

**Stalls of 0.4 s that did not come back.** With three clusters side by side, 50d8126 had a storm p99 of 273, 307 and 75 ms,
against 0.1.0's 190, 88 and 86. We suspected the new heap options and the logs' changes. So a534d43 took turns with 0.1.0 on a
32-core AMD EPYC virtual machine that ran nothing else, with one new cluster at a time, sharing 10 cores with the checker:
`harbor-watch check --data DIR --scrutiny stream --seconds 100 --warm-up 50 --seed 1301 --scenario tessaly-storm`.
Every JVM logged its safepoints, and probes timed fsyncs and wake-ups. The third series has the suspect seeds, and 18 writers
that load the disk as two more clusters would: 120 MiB/s with fsync, and 260 in the flush. These are all the runs, from second 50 on.

| load and seeds | version | p99, ms | p99.9, ms | longest stall, ms | longest pause of a node, ms |
| --- | --- | --- | --- | --- | --- |
| binary, 1301 to 1305 | a534d43 | 56, 49, 56, 61, 56 | 79, 63, 80, 87, 72 | 63, 53, 67, 78, 59 | 38, 25, 36, 27, 19 |
| | 0.1.0 | 206, 57, 76, 83, 68 | 289, 81, 115, 125, 102 | 236, 81, 83, 91, 91 | 130, 52, 45, 36, 33 |
| JSON, 1311 to 1314 | a534d43 | 77, 154, 84, 97 | 106, 251, 127, 129 | 83, 151, 119, 103 | 24, 31, 23, 23 |
| | 0.1.0 | 281, 145, 106, 104 | 397, 188, 166, 183 | 259, 111, 99, 124 | 90, 40, 27, 31 |
| binary on a busy disk, 921 to 923 | a534d43 | 48, 59, 59 | 63, 82, 78 | 56, 65, 62 | 20, 22, 21 |
| | 0.1.0 | 95, 59, 70 | 174, 77, 92 | 169, 59, 80 | 82, 22, 34 |

There is no regression to be seen, and nothing was changed. The new version's p99 is lower in ten pairs, level in one and higher in
one. In its twelve second halves no probe's fsync took over 10 ms, each had about 90 checkpoints, and no shard changed epoch.
Its worst second, with a p99 of 279 ms, was in the JSON flush of seed 1312. Threads waited for a core for half of that second,
and no pause was over 29 ms.

Each series had a fresh machine, on which 0.1.0 went first, and each time that first run was its worst by far, with the longest
pauses. So the first pairs flatter the new version, which never ran first. Without them, the binary storm's p99 is 49 to 61 ms against 57 to 83.

What stalled the three clusters is still not known, since nothing was recorded then. It was not those seeds, nor the
volume written, on this disk at least. A host that was short of CPU remains the likeliest cause.

**The changelog: rows, or assignments that standbys filter again.** Rows were built first, on the guess that the raw reports
would be nearly as large. That guess was wrong by a factor of four. Commit b977e78 has the other design: the worker logs each
corrected measurement with its track, and a standby runs the filters again. A benchmark drives both with one shard's share of
400,000 a second, on three seeds. It was never wired into the shards, so there is no cluster figure for it.

| an observation | bytes | a standby's time | a standby's rows |
| --- | --- | --- | --- |
| Rows | 84 to 85 | 45 to 71 ns | the worker's |
| Assignments | 20 | 443 to 519 ns | a fifth are over 1 m from the worker's |

The logs alone took 0.55 cores at 40 MB/s and 0.37 at 15 MB/s, since most of their cost is per append. So assignments would
save about 0.17 cores, and two standbys would spend about 0.35 on filtering. Worse, the tracker also changes its filters in
merges, hints and handoffs. Each of those would have to be logged too, or two nodes would publish one version at two
positions. Rows stay. Assignments would win only on a network of under about 1 Gbit/s.

**The wrong guess** behind all four was that the log would be the top cost, as it was in the spikes. It is the tracker, at
about 4 µs an observation against the prototype's 1.6: it infers the sector markers, air-or-surface hints and sensor errors
that the prototype was given.
