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
the new version used less in three; [Performance](../docs/performance.md#a-cold-start) has them. Still less inlining gained
nothing that we could tell from noise.

The JDK's ahead-of-time cache was not tried. It holds profiles and no code, so the compiling would remain, and it needs a
training run for each build and each JDK.

**Small machines needed the most, and got none.** Nodes with under four cores skipped the rehearsal, to be ready sooner. On one
core each, three nodes then lost a third of the ordinary reports in [the overload case](overload.md), beginning long before the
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
alone is a lasting loss of speed, so it is kept for nodes with under half a core, where nobody is after throughput.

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

**Still cold:** the HTTP server, and the client's own JVM. The first seconds of a heavy load take up to 1.6 s.
