# Using all the cores

**The problem.** A worker is one thread, and a node had two. Three machines of 8 cores stopped at about 1,200,000 observations a second with half their cores
idle, and a storm of twice Tessaly's size waited for over a second on a machine of 32. The remedy was a setting that had to be chosen before the cluster existed.

## The roofline

| for 3,000,000 a second on three machines of 8 cores | needed | there is |
| --- | --- | --- |
| CPU, all told | 24 cores, less about 2.5 for these machines' network and a sixth to keep queues short | so 6 µs an observation; it took 9.5 |
| Workers' threads, at 5 µs an observation and 70% busy | 21 | 6 |
| The same, at 2.5 µs | 11 | 6 |
| Each node's disk: the log at 48 bytes, stored observations and checkpoints | about 250 MB/s | several times that |
| Each node's network: two copies of its third of the log, and two thirds of its reports | about 1.3 Gbit/s each way | 10 or more on a real network |

So two things had to change: the CPU for an observation, which other entries record, and the number of threads that can do a worker's work.

## Three ways to more threads

| option | most that it could give | cost at low load | verdict |
| --- | --- | --- | --- |
| Pipeline the worker, so that only the tracker stays on its thread | 1.3 times: the tracker was 47 of the 60 parts of a leader's thread | two more hand-overs for each record | not built |
| Several trackers behind one log | 2.5 times with four, since the other 13 parts stay serial | none in the tracker up to 12 in all | not built |
| Spare shards, which get cells only once a worker is strained | any | almost none | not built |
| **More shards from the start** | any | each shard's appends | chosen |

Dividing the tracker is nearly free. `TrackerSpeed 1 60000 N 1` took 3.44 µs an observation with 6 trackers and with 12, and 3.97 with 24 in a run that had only one core
for it and the collector. Hashed cells already put five of six edges between shards. What a shard costs is its log, and that is what trackers behind one log would save.
But a report forwarded between two of them must still be in the record that acknowledges it, so they would need the outbox and the picture's order of handoffs
within one shard, and a track id, a sensor snapshot and a step's rows would each have to be joined from several. That is much new code on the path that carries the
promises, for a gain that shrinks as [appends get cheaper](log-library.md).

Spare shards would move cells just when a storm's flush has the workers strained, three seconds late, and a cold start would set them off, as it did
[when shards were added under load](overload.md#using-all-the-cores).

## Shards follow the cores

`init` runs on the operator's machine, which says nothing of the nodes, and founders with unlike machines must not each work out a layout of their own. So a
founder starts only the controller's replica. The controller's first entry has the layout by its leader's cores, and the shards start from that, about 2 s later than
they did, while the node is rehearsing anyway. Cells are hashed over all of them from the first report, and the number never changes but with the nodes. A node that joins
brings as many as a founder did, which the cell map already tells, so no format changed and an upgraded cluster keeps its two.

The least is two, also on two cores: when one of three nodes dies, its one worker could not be shared between the survivors.

A storm of twice Tessaly's size, on a 32-core AMD EPYC virtual machine that ran nothing else. The versions took turns, and differ in this change alone:
`harbor-watch check --scenario tessaly-storm --objects 120000 --format json --seconds 96 --scrutiny stream --no-score --read-back 0 --seed 7101`.

| three runs each | p99 from second 20, ms | p50, ms | cores | busiest thread in the flush |
| --- | --- | --- | --- | --- |
| 1149867, with 2 shards a node | 1,415, 471, 515 | 72, 70, 70 | 5.1, 5.0, 5.1 | 82 to 89% |
| the same with 5 | 200, 168, 167 | 44, 42, 43 | 6.6, 6.0, 6.3 | 42 to 46% |

The shards' own threads used the same CPU in both. The rest was five times as many appends, since these shards were also under the load at which a tick doubles.
In the first pair's second run, the host was short of CPU, and the cold start had a p99 of 2.1 s.

## The heap

With 12 shards and 1,900,000 a second, a node allocated 1 GB a second and had 2.2 GB alive. The young generation of 768 MB filled in 0.8 s, sooner than the 1.5 s for
which the picture keeps a commit, so the old generation filled with garbage and grew inside collections, on pages that the host had yet to supply.

| one run each | collections in 100 s | longest, ms | collector and its refinement, cores a node |
| --- | --- | --- | --- |
| The usual heap | 92 to 106 | 231 to 281 | 0.8 to 0.9 |
| **A fixed 10 GiB, 3 of them young** | 17 to 21 | 41 to 57 | 0.1 to 0.3 |

The launcher now chooses such a heap for a node that has a large machine to itself. A young generation that is a share of a growing heap would have needed no
launcher, but the heap would still grow under load, and its limit could not follow both the cores and the memory.

## The checker that did not finish

It was reading observations back. It reads at least four whole quarter-seconds, which at 1,900,000 a second are millions of observations, and each of several checkers
reads them all. A page of 50,000 makes every shard decode many seconds of its segments, because late reports widen each segment's span. The slices now narrow above 400,000 a
second, so that as many observations are compared as at that rate, and the nodes are read at once.

The checker itself takes about 2.5 µs an observation: a third in the simulator, a third in HTTP and the stream, a ninth in the judge and an eighth in the collector.
The simulator's share is cache misses, spread over many lines, and was left as it is.
