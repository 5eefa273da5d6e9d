# What ingest costs, and what compiling does

**The problem.** A model put 1.6 µs an observation in parsing, routing, saved ids, encoding and history, 0.65 in JSON, and 0.22 ms in each request. A new node took 30 to 50 s to reach its usual speed.

Unless stated, figures are from a busy Xeon virtual machine, whose speed changed severalfold within minutes. So variants ran at the same moment, and only their ratios count.

## The profile

One node took 47,000 a second in JSON, and was sampled from its 43rd second under load.

| stage | share of its CPU, % | change | gain by itself |
| --- | --- | --- | --- |
| **The compilers** | **12.4** | See below | |
| HTTP: the kernel and waking | 3.3 | None | |
| HTTP: our code, Vert.x and Netty | 3.1 | None. No method has over 0.2. | |
| Reading JSON | 3.4 | The key and the text of the line before are matched in two words, and usual numbers have a short way. | 365 to 309 ns a line |
| Admission | 2.5 | A number above its sensor's highest is new without a search. | 18% |
| Encoding observations | 1.3 | None | |
| The collector | 1.8 | None | |
| Routing | 1.1 | A batch is split by columns. | 81 to 77 ns alone, and nothing that showed in the whole path |

Together these gain about 1% of a node. JSON is still twice its floor of 140 ns, and admission and routing many times theirs, but none of them is 5% of the CPU. Three nodes allocate 5 kB an observation at a low rate, and no place has over 5% of that.
In the Java client, checking a row went from 68 to 59 ns, and placing it from 82 to 61.

**Not built.** A Netty handler for `POST /v1/observations` would save at most 2%, for a second path through tokens, limits and errors. Larger first reads would let a connection with no token hold 64 KB for one byte.

## Compiling

Two workers replayed 100 s of 20,000 objects in one thread, with history, and with no sockets or disks. Four JVMs ran at once, each on one core, and changed cores three times a second. Each row is one run against the defaults in the same race.
*Steady* is the working thread's last 40 s. Differences under 3% are noise.

| options | all CPU | other threads, first 20 s | steady |
| --- | --- | --- | --- |
| The JVM's usual inlining | +28% | +46% | −9% |
| Nearly that, with fewer loop optimisations | +12% | +39% | −8% |
| Fewer loop optimisations | −1% | −6% | +1% |
| The parallel collector | −1% | +3% | −3% |
| No rare branch is ever left out | −6% | −28% | +2% |
| **Lower thresholds, and `PerMethodTrapLimit=1` (kept)** | **−5%** | −7% | −3% |
| Against that: `UseAVX=2` | −3% | −2% | −6% |
| Against that: no compact headers | −1% | −1% | −2% |

The optimising compiler spent 51% of its time on first versions, 8% on loops that were running, and 41% on methods that had met a branch that it had left out. With a limit of one, a method is compiled again with all its branches.
By itself that took 9% off the first minute.

Code that runs once a record needs a minute or two for the usual 5,000 calls, and is three times slower until then. These are two runs of the brief's load on a new cluster of eight EPYC cores, with the three variants side by side.
The host withheld some CPU, and a third run timed out for all.

| options | refused in the first 10 s, % | in the next 10 | µs an observation, seconds 50 to 80 |
| --- | --- | --- | --- |
| As before | 62, 55 | 27, 19 | 24.0, 24.1 |
| **Lower thresholds (kept)** | 52, 47 | 16, 15 | 23.3, 23.9 |
| More inlining, with a trap limit of 2 | 63, 64 | 36, 39 | 24.5, 24.2 |

With both kept options, a real node took 12 and 6% less CPU in its seconds 60 to 100, in two pairs. In one of them it refused 20% of its first ten seconds, where the other refused none. A node still needs 20 to 50 s to reach its usual speed.

More inlining would repay a node that runs for days, but costs it reports whenever it starts under load. Where nodes have cores to spare, `HARBOR_WATCH_JAVA_OPTS='-XX:FreqInlineSize=325 -XX:InlineSmallCode=1500 -XX:MaxInlineLevel=15'` turns it on.
`UseAVX=2` was left out, since only x86 has it, and one run on one processor says little.
