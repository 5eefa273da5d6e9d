# CPU outside the tracker

**The problem.** The goal is a third of Kafka Streams' CPU, and we used over half. The peer runs our tracker, so the ratio is
won elsewhere. There was latency to spend: our p99 was a twelfth of the peer's, and the goal is a fifth.

**Where it went.** async-profiler, with kernel frames, on all three nodes of 0.3.0 at 400,000/s, seconds 37 to 51 of a new
cluster. That is when the comparison measures. Nodes and checker shared 8 cores of a busy AMD EPYC virtual machine, and the nodes
used 4.1 of them, over a fifth of it in the kernel, with 15,400 wake-ups a second. No storm was profiled.

| part | % |
| --- | --- |
| The tracker | 33 |
| Logs: files and fsync | 8.5 |
| Logs: senders and receivers, with TLS | 11.6 |
| Logs: Ratis's other threads | 4.5 |
| HTTP, decoding and routing | 9.3 |
| The compiler | 8.8 |
| History, on three replicas | 4.5 |
| Applying commits, and watching the promises | 3.8 |
| Admission, encoding, waking and the rest of the shards' threads | 7.5 |
| Links between nodes | 3.2 |
| The picture's threads, over half of it waking | 1.8 |
| The collector | 1.2 |

**What changed.**

- A lasting load stretches the tick, to twice `tick_ms` at most. The load is averaged over 10 s, so a short surge keeps most
  of the short tick.
- A message does not wake a worker that will wake within a tick anyway, and the thread runs its waiting tasks before it polls.
  A commit does not wake a picture thread that has no readers. With the tick, wake-ups fell to 8,000 a second.
- The optimising compiler takes a method after 1,500 calls, for 5,000. Code that runs once a record or a request was still
  gathering profiles a minute in. This gain is in a node's first minutes: later the default would get there too. The peer's JVMs
  were not given the same options.

With all three, nodes used a quarter less CPU at 400,000/s. [Performance](../docs/performance.md) has the result without the third.
The goal is still missed.

**The compiler's options**, on the new tick. Two runs each, in turn, as in the profile. The table has the cores of all threads
but the shards', which varied with the machine alone, from 2.1 to 2.5.

| options | cores | of which the compiler |
| --- | --- | --- |
| as they were (281db50) | 2.32, 2.17 | 0.55, 0.49 |
| Ratis left to the quick compiler | 2.24, 1.92 | 0.33, 0.39 |
| Vert.x and Netty too | 1.96, 2.20 | 0.26, 0.31 |
| thresholds of 40,000 calls | 2.33, 2.56 | 0.20, 0.21 |
| **thresholds of 1,500 calls** | 1.59, 1.66 | 0.21, 0.21 |

Four clusters then ran the same storm side by side, on 8 cores each, with seeds 3104 to 3107. That swamped the machine, and
most showed an object twice for over 10 s, so only the rows compare. Four steady runs made that way refused 11 to 64% in
every variant, and say nothing.

| version | cores | p99, ms | unsaved, % |
| --- | --- | --- | --- |
| before | 3.57, 3.33, 3.47, 2.91 | 429, 519, 467, 80 | 14.5, 4.5, 7.3, 2.7 |
| the tick and wake-ups (281db50) | 3.46, 3.14, 3.39, 2.67 | 353, 283, 211, 65 | 9.7, 4.9, 6.0, 2.2 |
| and lower thresholds | 3.21, 3.05, 3.09, 2.51 | 343, 263, 190, 67 | 9.7, 5.0, 5.4, 3.4 |
| **and raised again by a busy compiler** | 3.37, 2.95, 3.09, 2.49 | 407, 263, 281, 70 | 9.2, 4.8, 5.3, 3.1 |

The price of the thresholds is an idle cluster that compiles more in its first minute, by 0.04 to 0.09 cores. They may also cost
a starved cold start: a run with them refused 8.6% on a host that was short of CPU, where runs without them refused 0 to 3.2%.
The table above does not show that.

**The thresholds were taken out again** (e27d9ac has them). On 17 slow 8-core machines, each ran one storm three ways, in turn. The median of timely
reports refused was 0.4% for 0.3.0, 1.7% with the thresholds and 0.9% without. Over 1% were refused in 6, 10 and 6 runs, and such a run does not count.
They saved no CPU there: 3.30 cores against 3.23. With them the comparison gave 2.1 to 2.4 times the peer, whose JVMs did not have them.
Without them, on other seeds, it gave 2.3 to 2.6.

**Not built.** The first two rows are from a loop of 520 KiB writes, each with an fsync; the others are estimates from the profile.

| idea | gain | why not |
| --- | --- | --- |
| No zero-filling of log files | none: 480 µs of CPU a write, with or without | The write then finds the pages instead. |
| Direct I/O | 250 µs a write, or 0.1 cores | A restart would read 4.7 GB at 1 GB/s, in place of over 10. |
| No commit notice to a follower without readers | 0.05 cores | Every node has readers in real use. |
| A tick of 75 ms | 0.1 cores | A forwarded report waits for two, which is the whole 150 ms. |
| Taking history and admission off the worker's thread | a fifth more at the top rate, at best | The tracker is most of that thread, so 2,000,000/s needs a quicker tracker or more shards. |

**The wrong guess** was that one part outside the tracker would be large. None is over an eighth, and what looked like the
cost of Ratis and Vert.x was in good part the cost of code that was not yet compiled.
