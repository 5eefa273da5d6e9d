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
[when shards were added under load](overload-earlier.md#using-all-the-cores).

## Shards follow the cores

`init` runs on the operator's machine, which says nothing of the nodes, and founders with unlike machines must not each work out a layout of their own. So a
founder starts only the controller's replica. The controller's first entry has the layout by its leader's cores, and the shards start from that, about 2 s later than
they did, while the node is rehearsing anyway. Cells are hashed over all of them from the first report, and the number never changes but with the nodes. A node that joins
brings as many as a founder did, which the cell map already tells, so no format changed and an upgraded cluster keeps its two.

The first rule was a shard for every two cores. On 8 cores that left a quarter of the machine idle while its four workers were full (see below), so it is now two fewer
than the cores, up to 8. A worker should be about half busy, since radars sweep, new coasts cost double, and the balancer lets a shard be a fifth above the mean.
Nodes that share a host count each further node twice, for their clients. Three on 32 cores so have 4 shards each, and up to 24 cores they have 2, as before.

The least is two, also on two cores: when one of three nodes dies, its one worker could not be shared between the survivors.

A storm of twice Tessaly's size, on a 32-core AMD EPYC virtual machine that ran nothing else. The versions took turns, and differ in this change alone:
`harbor-watch check --scenario tessaly-storm --objects 120000 --format json --seconds 96 --scrutiny stream --no-score --read-back 0 --seed 7101`.

| three runs each | p99 from second 20, ms | p50, ms | cores | busiest thread in the flush |
| --- | --- | --- | --- | --- |
| 1149867, with 2 shards a node | 1,415, 471, 515 | 72, 70, 70 | 5.1, 5.0, 5.1 | 82 to 89% |
| the same with 5 | 200, 168, 167 | 44, 42, 43 | 6.6, 6.0, 6.3 | 42 to 46% |

The shards' own threads used the same CPU in both. The rest was five times as many appends, since these shards were also under the load at which a tick doubles.
Today's default there is 4 shards a node, which has not been timed.
In the first pair's second run, the host was short of CPU, and the cold start had a p99 of 2.1 s.

## The heap

With 12 shards and 1,900,000 a second, a node allocated 1 GB a second and had 2.2 GB alive. The young generation of 768 MB filled in 0.8 s, sooner than the 1.5 s for
which the picture keeps a commit, so the old generation filled with garbage and grew inside collections, on pages that the host had yet to supply.

| one run each | collections in 100 s | longest, ms | collector and its refinement, cores a node |
| --- | --- | --- | --- |
| The usual heap | 92 to 106 | 231 to 281 | 0.8 to 0.9 |
| **A fixed 10 GiB, 3 of them young** | 17 to 21 | 41 to 57 | 0.1 to 0.3 |

The launcher now chooses such a heap for a node that has a large machine to itself. At first its pages were fetched in the background, as a small heap's are. That
holds the lock which every new thread needs: each replica took 1.2 s to start, and the node half a minute. They are now touched before the start, on all cores.
`MaxTenuringThreshold=1` left the pauses at about 40 ms, and was dropped. A young generation that is a share of a growing heap would have needed no
launcher, but the heap would still grow under load, and its limit could not follow both the cores and the memory.

## The highest rate

Three AMD EPYC virtual machines of 8 cores, with TLS, and two or three more for the checkers. Each coast has 60,000 objects, and each run is on a new cluster:
`harbor-watch check --coasts N --rate 375000 --stagger 5 --seconds 80 --warm-up 40 --scrutiny stream --no-score --read-back 0 --checkers ... --part K`, give or take
a few seconds. Each row is **one run**, and its p99 is the range over the checkers in the second half. Only rows in one group had the same machines. Their network takes
another core or so on each, which the table leaves out.

| version | shards a node | offered a second | unsaved, with the ramp | p50, ms | p99, ms | cores | busiest worker |
| --- | --- | --- | --- | --- | --- | --- | --- |
| cda8c6f with these shards and the large heap, and a coast every 12 s | 4 | 1,880,000 | 2.3% | 124 to 154 | 1,783 to 2,575 | 14.5 | 88% |
| | | | | | | | |
| 44b7ea2 | 4 | 2,290,000 | 10% | 145 to 206 | 935 to 1,631 | 13.8 | 91% |
| 44b7ea2 | 7 | 2,290,000 | none | 91 to 95 | 285 to 335 | 14.7 | 51% |
| 44b7ea2, with a coast every 4 s | 8 | 2,670,000 | 26% | 647 to 1,103 | 4,831 to 5,247 | 14.9 | 52% |
| | | | | | | | |
| `first-version`, with `--rate 250000` | 2 | 750,000 | 14% | 979 to 1,407 | 2,175 to 2,991 | 10.8 | 96% |
| 0.4.0 | 2 | 1,140,000 | 31% | 138 to 207 | 539 to 1,167 | 9.4 | 94% |
| 2cad652 with `tick_ms: 12`, which the load doubled | 6 | **1,910,000** | 0.3% | 52 to 58 | **140 to 155** | 13.4 | 57% |
| 2cad652 | 6 | 2,300,000 | 0.5% | 90 to 96 | 287 to 431 | 15.2 | 63% |
| 1a68e06 with the tick kept short, as now | 6 | 2,300,000 | 0.8% | 76 to 85 | 289 to 779 | 15.7 | 67% |

**The target of 3,000,000 is missed.** With a p99 under 250 ms the highest rate lies between 1,900,000 and 2,300,000. On the same machines 0.4.0 saved about 800,000 a second,
and `first-version` about 650,000. We did not run either at a rate that it could carry. The 1,200,000 once measured for 0.4.0 was on other machines, with four coasts.

The ramp is the hardest part of each run. A new coast costs about double, and while they came the p99 was often 1 to 3 s. The run at 2,670,000 never recovered from that and broke the 3 s promise,
with a sixth to a quarter of each machine idle. We do not know why. It had 151 moves of cells, and the machines' tunnels compete for the same cores. In the last row, the
checker with the worst p99 was itself short of CPU and up to 1.7 s late, and its p99 with the ramp was 3.5 s, which also breaks that promise.

**Flushes in step.** In the run with 8 shards we logged every task of a shard's thread that took over 90 ms. Up to 19 came in one second on one node, and 8 at under half the load. Every replica applied
its held-back commits at the same log time, so 24 threads wanted 8 cores at once. Since 0f6cb3c each shard has its own turn. Its gain was not measured by itself, and the
later runs at 2,300,000, on other machines and with one shard fewer, were no better.

**The tick.** A heavy load doubled a shard's tick, to save CPU. At 1,910,000 a second the short one cost 13.4 cores for 12.7, and at 2,300,000 it cost 15.7 for 15.2 and took about 14 ms off the
median. Large nodes now keep it. The long tick's latency at 1,910,000 was lost with the read-back, so the gain in p99 is not known, and at 2,300,000 there was none.

**What is left**, at 44b7ea2 with 4 shards a node, of 6.8 µs an observation:

| part | share |
| --- | --- |
| The tracker, most of it waiting for memory | 54% |
| History and the tracks' table, on three replicas | 20% |
| Admitting and encoding | 9% |
| HTTP | 5% |
| Logs and links | 5% |
| The collector | 3% |

No other thread was near its limit: an event loop took 13% of a core at most, the links between nodes 9%, and the binary stream 4%. In JSON the stream's one thread takes 40% at 800,000 a
second, so a JSON reader of more than about 2,000,000 must divide the stream by shard. A node wrote about 100 MB a second to its disk, net of what it deleted.
At 3,000,000 the nodes would need 20 cores and these machines' network 4 more, which is all that there are. It takes another fifth off the CPU, or so, and the tracker is where that is.

**The wrong guess** was that half the cores would be enough for workers, because the other half is needed for the rest. It is, on average, but a worker that is 80% busy
has a long queue, and more threads than cores let the system even out what the balancer cannot.

## The checker that did not finish

It was reading observations back. It reads at least four whole quarter-seconds, which at 1,900,000 a second are millions of observations, and each of several checkers
reads them all. A page of 50,000 makes every shard decode many seconds of its segments, because late reports widen each segment's span. The slices now narrow above 400,000 a
second, so that as many observations are compared as at that rate.

**That is not enough.** Three checkers at 1,900,000 a second had still not finished after 40 s. That run read through all three nodes at once, which we then took out: each page already keeps
every node's readers busy. The cure is in the store, where late reports should not widen a segment's span. Until then the runs below have `--read-back 0`.

The checker itself takes about 2.5 µs an observation: a third in the simulator, a third in HTTP and the stream, a ninth in the judge and an eighth in the collector.
The simulator's share is cache misses, spread over many lines, and was left as it is.
