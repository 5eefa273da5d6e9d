# Every build is precompiled

**The problem.** In the yardstick's storm, compilers took a quarter of all CPU, and over a third in its worst seconds: the cold start, and a killed node's return.
The JVM's ahead-of-time cache was known to help, but it was a step that few would take, and the node did nothing to use its profiles.

All trials ran three clusters side by side on one 32-core EPYC, each with three nodes on six cores, and variants changed places from run to run.
That is slower than one cluster alone, since the cores are threads of 16. The host withheld CPU in many runs, so only the order of the variants counts.

## The cache alone

The whole storm, on 0bbe72dc, three runs each.

| | reports a CPU second | a killed node is ready after, s | p99 of the first 10 s, s |
| --- | --- | --- | --- |
| No cache | 21,800, 26,600, 30,200 | 13.4, 4.5, 5.0 | 3.9, 4.4, 4.2 |
| The cache | 24,800, 28,100, 32,500 | 3.4, 2.6, 2.7 | 6.1, 5.1, 3.2 |
| And compilers at nice 10 | 23,500, 27,600, 30,000 | 3.4, 2.8, 2.8 | 4.5, 4.5, 3.6 |
| That, and a quarter of the rehearsal | 25,500, 29,100, 27,700 | 3.3, 2.5, 3.3 | 4.4, 3.8, 4.2 |
| That nice, and `SkipTier2IfPossible` | 24,000, 27,900, 24,100 | 3.6, 2.8, 3.5 | 9.8, 4.4, 4.9 |

So the cache saves about 7% and halves a restart, but **by itself it did nothing for the cold start**. The compiler's log said why. Of one node's 4,750 optimising compilations, 990 came in the first 10 s of load.
And a sixth of the time before that went to loops compiled by themselves, for a rehearsal that was about to end.

## Using the profiles

With a stored profile, the JVM optimises a method the first time that it looks at it: after 2,048 calls, or 16,384 turns of a loop. What runs once a record needs a minute for those calls, and a loop
gets there first and is compiled twice. So the node now looks after 128 calls, and at loops only after a million turns. Its rehearsal is shorter, and it then waits until the compilers are idle, for at most 15 s.

The first 20 s at 0.6 of the storm, on 18d23500, six runs each. CPU includes the start.

| | p99 of the first 5 s, ms | of the next 5: median | reports a CPU second: median | ready after, s: median |
| --- | --- | --- | --- | --- |
| No cache | 487, 795, 863, 1535, 2943, 4351 | 917 | 9,200 | 13 |
| No loop is compiled by itself, 6 s rehearsed, no wait | 547, 559, 839, 1023, 1207, 1239 | 533 | 10,400 | 14 |
| The same, and it waits | 551, 627, 631, 1415, 2879, 3407 | 837 | 9,800 | 20 |
| Loops seldom, 6 s rehearsed, and it waits | 377, 397, 489, 491, 559, 1011 | 160 | 10,000 | 20 |
| The same, looking after 32 calls | 419, 555, 631, 971, 971, 1871 | 581 | 9,700 | 20 |
| **Loops seldom, 16 s rehearsed, and it waits** | 285, 295, 323, 339, 739, 4015 | 161 | 9,600 | 21 |

The latency was chosen over the CPU. The price is that a new cluster says `ready` later. It takes reports before that, and stops rehearsing when they come.

**What failed.**

- Lower priority for the compilers was worse in five runs of six, where nodes have two cores: the load then stays slow for want of them.
- `AOTCompileEagerly`, in one run: 1.8 s against 0.8, and more CPU. The JVM holds a method back until every class that it met in training is initialised, which only traffic does.
- The cache with a short rehearsal and the JVM's usual counts was often worse than no cache.
- Never compiling a running loop would leave a checkpoint's or a query's long loop in the interpreter for its first hundred calls, and it gained nothing over doing so seldom.

## Less compiling

With the start, compilers take about 115 of the storm's 410 CPU seconds, which is more than the tracker. In the first 10 s of load they took 15.5 of 46, though only a twentieth of the other threads' time was in slow code.
All of this is from a shared Xeon whose speed changed twofold between runs, so counts say more than times.

**Kept: the training's classes are initialised before the rehearsal.** `Composer.compose` and others had been called thousands of times, but waited for some class that only real traffic uses. It takes 0.12 s.
One node's optimising compilations in the first 10 s of load fell from 1,074 to 882. Three nodes' took 4.9 CPU seconds, against 6.0 and 6.6. The p99 was 207 ms against 223 and 283, which is within the noise.

| what failed | result |
| --- | --- |
| That, `AOTCompileEagerly` and `SkipTier2IfPossible`, and no rehearsal | Ready after 17 s for 20, with no less CPU, and a p99 of 439 ms. A node that starts under load would interpret until its queue was empty. |
| A low threshold only for the 1,564 methods that a profile had met | A thousand of them hold 95% of the time, for 40% of the compiling. But the JVM searches the whole list at each count, and the start took 78 s. |
| Looking after 8,192 calls | 151 CPU seconds for 167 over a start and 45 s, and a first p99 of 2.4 s for 1.6, side by side on full cores. The latency was chosen again. After 1,024 calls, nothing changed. |
| Thresholds 16 times as high in libraries | 212 CPU seconds for 201: Netty stayed interpreted. |
| More inlining by the quick compiler, so that leaves are never optimised by themselves | The optimising compiler saved 5 s, and the quick one took 72 more. |

## When it is made

| option | verdict |
| --- | --- |
| At a node's first start | It would delay that start by a minute, or take cores from the first load. |
| Shipped in the archive | It fits one JDK and the jars' own times. So installing has the step, and the container image takes it. |
| **Whenever the launcher builds** | Chosen. It adds about a minute. `demo` leaves it out, and so does `HARBOR_WATCH_PRECOMPILE=no`, for those who change the code. |

The training kills a node, so that a takeover is in the profiles. The recorded node keeps the optimising compiler even on a small machine, where it used to record no profile at all.

**Still to do.** The logs, history and the stream are compiled under the first load, because the rehearsal has no sockets or disks. An incubator module, such as the Vector API, would switch the profiles off.

## The collector's cards

`-XX:-G1UseConcRefinement` came in with this, on an earlier trial's 0.7 µs a report. Three pairs of the national service could not confirm it, since the host withheld CPU in five of the runs.
With it, a report took 17.0, 28.2 and 25.7 µs, while 0.5, 186 and 157 CPU seconds were withheld. Without it, 23.8, 28.9 and 24.9, while 8, 145 and 25 were.
