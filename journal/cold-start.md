# Cold starts: the compiler was the load

**The problem.** A new cluster broke the 3 s promise in its first seconds, and refused up to 3% of a 100 s run at 400,000
reports a second. Five nodes on two cores broke it for over a minute. Nodes already rehearsed the tracker for 5 s.

**Where the time went.** We sampled each thread's CPU, and took a flight recording and the collector's log, on three nodes that
shared 10 cores with the checker. The machine was busy with other work, and single runs differ by a factor of two or more.

- The optimising compiler took more CPU than the workers. In one node's first 30 s its compilations lasted 70 s in all.
  `Associator.addRow` was compiled nine times, and TLS's `decrypt` took 3.4 s over three. With that compiler off, the JSON
  storm's first seconds had a p99 of 1.5 s in place of 3.3 s.
- Young collections of a nearly empty heap took 70 to 200 ms, while the heap grew from 1 to 5 GiB.
- The JSON reader ran in the interpreter for seconds. The rehearsal never touched it, nor history, nor the cipher.

**The options**, one run each, of 50 or 60 s at 400,000 a second:

| change, each on top of the last that was kept | refused | p99 of the run |
| --- | --- | --- |
| None | 5.6% | 2.5 s |
| Huge pages for the heap | 1.3% | 1.7 s |
| Less inlining | 0.13% | 1.2 s |
| No speculation on untaken branches, so that nothing is compiled twice (dropped) | 0.02% | 1.4 s |
| No profiling while the compiler has a queue; JSON, history and the cipher rehearsed; the logs drilled | 0.31% | 1.2 s |

Compiling without speculation cost 6% more CPU once warm, and was no help on one core. The last row shows nothing in binary;
with the huge pages it brought the JSON storm's first seconds from 1.5 s to 0.26 s. Less inlining might cost CPU for good, but over four pairs of runs
the new version used less in three; [Performance](figures-to-0.4.0.md#a-cold-start) has them. Still less inlining gained
nothing that we could tell from noise.

The JDK's ahead-of-time cache was not tried. It holds profiles and no code, so the compiling would remain, and it needs a
training run for each build and each JDK.

**Small machines needed the most, and got none.** Nodes with under four cores skipped the rehearsal, to be ready sooner. On one
core each, three nodes then lost a third of the ordinary reports in [the overload case](overload-earlier.md), beginning long before the
flood. Now every idle node rehearses, and the *drill* has the real logs commit empty records until they are prompt. Five nodes
on two cores, with the checker and 3,000 objects:

| change | ready after | unsaved | p99 of the run |
| --- | --- | --- | --- |
| None | 67, 49 s | 52, 66% | 27, 29 s |
| The JVM options above, and a 5 s rehearsal | 56 s | 28% | 29 s |
| The quick compiler only | 32 s | 6.7% | 4.8 s |
| And the drill, and a tick that stretches while commits are slow | 39, 42, 41 s | 0, 2.8, 0.7% | 2.8, 4.1, 2.7 s |
| At least 4 simulated seconds of rehearsal, however long they take (dropped) | 49 s | none | 1.0 s |
| **In place of that, each such node is told that it has one core, and so rehearses for 15 s** | 35 s | none | 0.7 s |

The dropped rule also made three nodes on two cores wait 32 s for `ready`, where 18 s had been enough. The quick compiler
alone is a lasting loss of speed, so it is kept for nodes with under three quarters of a core ([E7](bugs/e7-cold-cluster-is-late.md)), where nobody is after throughput.

**The wrong guess** was that the rehearsal was too short or too narrow. It was both, but most of the gain came from giving the
compiler and the collector less to do.

## One slow core

The overload case once lost 1.4% of its ordinary reports, on a day when a CPU second did a quarter of its usual work. Its
timeline puts 21,000 of the 24,000 in seconds 6 to 9. The rehearsal takes 12 s on a quiet core and was cut off at 15 s, so the
slower the core, the colder the node when it called itself ready. The drill cannot see that: its records are empty.

The same seed lost nothing on a quiet machine, so we slowed the nodes, by stopping them for part of every 10 ms. Other work on
the machine came and went, so only the two runs of a row compare. Each figure is the worst second's p99 in the first ten
seconds, and the ordinary reports unsaved in the whole run.

| nodes ran for | cut off at 15 s | **the whole rehearsal, within 45 s** |
| --- | --- | --- |
| all the time, on a busy machine | 0.46 s, none | 0.18 s, none |
| 17% of the time until the flood, on a quiet one | 2.1 s, 0.27% | 2.6 s, 0.002% |
| 45% of the time, on a swamped one | 29 s, 82% | 2.4 s, 19% |

Crowded nodes keep their 15 s, since they have no optimising compiler to wait for.

**More patience was no cure.** A trace showed a cold worker refusing by a forecast that proved twice too long, and slow commits
cutting its deadline to 1.3 s. We lifted both for a worker's first 10 s. In two pairs of runs below capacity it lost 64% against
41%, and 36% against 14%, so it was dropped.

**Still cold:** the views, the sending of streams, and the client's own JVM. The first seconds of a heavy load take up to 1.6 s.

## The ahead-of-time cache

Earlier trials were lost in the noise of a busy machine. This time four clusters ran side by side on a quiet 32-core AMD EPYC virtual
machine, each node held to 2 cores, for 56 s at 250,000 a second from `ready`. CPU is in seconds over three nodes, from their start. The first
round of the first table met a host that was short of CPU.

| three runs each | ready after, s | CPU to `ready` | CPU in all | of it compilers | unsaved, % |
| --- | --- | --- | --- | --- | --- |
| rehearsal | 8.8, 8.3, 8.0 | 48, 46, 45 | 342, 296, 307 | 74, 67, 69 | 19.7, 6.5, 6.0 |
| neither | 6.5, 5.7, 5.9 | 32, 27, 28 | 312, 289, 296 | 69, 64, 64 | 32.3, 11.3, 7.8 |
| cache | 4.4, 4.0, 4.2 | 23, 21, 21 | 296, 262, 268 | 58, 51, 51 | 24.9, 6.9, 6.7 |
| **cache and rehearsal** | 7.4, 7.1, 7.2 | 42, 41, 41 | 310, 268, 275 | 57, 53, 52 | 7.4, 2.0, 2.5 |

Both pay, and they add up. The rehearsal costs about 10 CPU seconds net, since most of its compiling would come later anyway.

The cache fits only one build on one JDK, so it cannot be shipped, and its training takes a minute. Before a first start that would spoil
the quick start, and in an upgrade it would lengthen the outage. So it is a step of the installation, `harbor-watch precompile`, and not automatic.

| the same, without the cache | CPU in all | workers once warm, cores | largest node, MiB | unsaved, % |
| --- | --- | --- | --- | --- |
| **G1** | 318, 318, 305 | 2.04, 2.03, 1.95 | 2,330, 2,238, 2,240 | 5.7, 9.6, 7.0 |
| Serial | 314, 310, 294 | 2.00, 1.93, 1.88 | 2,083, 1,880, 1,944 | 8.9, 3.0, 4.3 |
| Parallel | 313, 313, 299 | 2.04, 1.99, 1.91 | 2,548, 2,621, 2,595 | 8.0, 8.0, 5.1 |
| Fewer loop optimisations, and still less inlining | 312, 312, 296 | 2.15, 2.12, 2.01 | 2,347, 2,607, 2,407 | 5.5, 5.9, 3.8 |

Collecting is 2% of the CPU with any of them. Serial saves 1 to 4% in all, but a full collection at 150,000 a second took 390 and 600 ms on a busy machine, and 500 ms of silence starts an election. So G1 stays.
The last row saves 14 s of compiling once and costs the workers 4% for good. Ten times higher thresholds halved the optimising compiler's
time, but cost as much in slow code. On two cores the JVM already picks one thread for each compiler and two for the collector, so we set no thread counts.

**Whose fault are the first seconds?** In a profile of the first 10 s at 400,000 a second, 83% of the workers' time was already in fully
compiled code, and 12% in colder code. The compilers took 14 of 46 CPU seconds. With cores to spare, the workers together used less CPU
than they did later, while refusing a tenth: that points to the busiest shard's one thread, on a coast of new tracks, and not to the compiler. A second
coast sent to a warm cluster was refused too, though that trial was muddied by the first coast's tracks. The compiler's work is flat: 4,400
methods at 5 ms each, a fifth of the time in the tracker and a seventh in the logs.

## Where that leaves the targets

Both are missed. Three clusters ran side by side, each with its checker on 10 cores of that machine, with seeds 70 to 72:
`harbor-watch check --scenario tessaly-storm --format json --seconds 120 --scrutiny stream --no-score`. CPU counts from the nodes' start.

| whole life | observations sent for each CPU second | cores in the last 20 s: shards' threads | all others | unsaved, % |
| --- | --- | --- | --- | --- |
| 0.4.0, which stores no observations | 39,300, 40,200, 38,000 | 1.06, 1.12, 1.27 | 1.51, 1.62, 1.85 | 0.05, 0, 0 |
| 0.5.0 | 38,200, 38,500, 36,100 | 1.34, 1.42, 1.66 | 1.31, 1.41, 1.64 | 0.35, 0, 0.17 |
| 0.5.0 after `precompile` | 40,400, 40,200, 38,600 | 1.35, 1.45, 1.68 | 1.38, 1.58, 1.73 | 0, 0, 0 |

The target of 100,000 allows 185 CPU seconds in all. The start takes 65, and the shards' threads alone about 170.

| the first 10 s at `--rate 400000`, on 12 cores | worst second's p99, ms | warm p99, ms | unsaved in 32 s, % |
| --- | --- | --- | --- |
| 0.5.0 | 2,015, 1,119, 2,639 | 230, 114, 126 | 3.9, 0, 0.27 |
| after `precompile` | 3,039, 1,119, 1,735 | 167, 117, 117 | 1.7, 0, 0 |

We did not time a restarted cluster at that rate. An idle cluster was not made cheaper: its CPU is heartbeats, a third of it the logs' own, and those are the
margin against needless elections.

## Fresh pages

On our virtual machines, touching 2 GiB takes 0.4 CPU seconds if the host still backs those pages, and 5 s if it does not. A young collection that promoted into new regions therefore took
110 to 310 ms, in place of 30.

| option | result |
| --- | --- |
| `-Xms2g -XX:+AlwaysPreTouch` | No pause was over 65 ms. But it holds up the start, ignores a small machine, and touches each later growth inside a pause. |
| A thread fills the heap with large arrays, and drops them | It set off 14 marking cycles in 3 s, and the heap grew to 2.2 GiB. |
| **A thread asks Linux for the first heap's pages, with `MADV_POPULATE_WRITE`** | Chosen. The collector knows nothing of it. |

The first heap is now 1.75 GiB, which holds a storm. The price is that a small or idle node holds 2 GiB as well, and spends 2 to 6 CPU seconds on it under such a host. A storm would have paid that anyway.

## A longer rehearsal

On two cores the rehearsal's 5 s ran out after 1,100 optimised methods. In the first 11 s of load the compiler then worked for 7 s, and two fifths of that was the tracker. A longer limit would delay `ready`.
So a node that is prompt at the limit now says that it is ready, and rehearses on until load comes. That left 4.6 s for those 11 s, in one run each. The rehearsal also has a storm, and no longer any cipher, since all TLS is now BoringSSL's.
The optimising compiler is told to give up on the JDK's class generator and on the simulator, which had taken 1 s of it during the start.

Compilers that run at a lower priority helped even with cores to spare, perhaps because a first load sets a dozen of them going at once. Nodes with under three cores keep the usual priority, as a lasting load could starve their compiler.
In the whole brief, on two cores, the lower priority gave 483, 503 and 269 ms against 839, 413 and 255, which settles nothing.

These are new clusters that share 12 cores of a quiet machine with `check --rate 400000`. None refused anything, and the warm p99 was 92 to 111 ms.

| worst second's p99 in the first ten, ms | usual priority | **compilers at nice 7** |
| --- | --- | --- |
| the old rehearsal | 419, 234, 237 | 199, 250, 138 |
| **the new one** | 253, 216, 242 | 166, 158, 215 |

So the rehearsal's gain is within the noise there, and it costs 5 to 10 CPU seconds over three nodes. Most of the way from 1.1 to 2.6 s was the cheaper tracker and log, and the fetched pages.

## JVM options, once more

Two runs each, of 55 s at 200,000 a second in JSON on nodes of two cores. The machine was fully busy and the checkers were starved, so only the CPU seconds say anything.

| options | all | optimising compiler |
| --- | --- | --- |
| the defaults | 319, 314 | 57, 60 |
| after `precompile` | 287, 296 | 55, 57 |
| profiling even while the compiler has a queue | 314, 315 | 59, 61 |
| thresholds three to five times as high | 319, 318 | 44, 43 |
| no speculation on untaken branches | 329, 311 | 56, 54 |
| early tenuring, and no profile of arguments' types | 322, 310 | 60, 59 |

Only the cache pays. A node's optimising compiler handles 4,400 methods, and 30% of its time goes to compiling 1,000 of them again. No method takes over 1%.

An idle cluster used 0.27 cores from second 30 to 60, on a busy machine: a quarter compilers, and most of the rest heartbeats. It was not made cheaper.

## The targets at 8cb404e

Both are still missed. The machine was quiet, but for a second cluster on other cores. Seeds are 9301 to 9303.

A new cluster on 12 cores refused nothing at 400,000 a second. Its worst second had a p99 of 220, 531 and 261 ms, against a warm 101, 120 and 94: from 2.2 to 4.4 times, for an aim of 2. So the series above, at 158 to 215, did not repeat.
A restarted cluster was not timed.

Over a start and a two-minute storm in JSON, on 10 cores, a CPU second served 47,700, 53,400 and 54,000 observations. The aim of 100,000 allows about 180 CPU seconds, and the second run took 330:

| shards' threads | compilers | logs and links | HTTP | rehearsal, and fetching pages | JSON stream | loading classes, collector, the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 117 | 67 | 54 | 35 | 25 | 13 | 19 |

Of those, 60 came before `ready`. Even with no start and no compiler at all, the figure would be under 90,000.
