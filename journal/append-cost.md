# What an append costs

**The problem.** At 400,000 observations a second, an append cost 3.4 to 3.6 ms of CPU over its three replicas, and 4 ms on a starved machine.
That was a tenth of all CPU, and the reason for long ticks and few shards. Nodes also stalled for about 200 ms now and then.

All figures are from AMD EPYC virtual machines with ext4. The busy one changed its speed twofold within minutes, so versions ran there
**side by side on the same four cores**, and only figures in one row compare. `testing/benchmarks/run log.LogBenchmark 40 45000 15 10` is the usual load.
Its "µs an append" leaves out the compiler and the collector.

## The roofline

| for an append of 45 kB | each | in all |
| --- | --- | --- |
| Three direct writes with fsync, in a C loop that sleeps 2 ms between them | 70 to 110 µs | 210 to 330 µs |
| Two calls over TLS, both ends (`log.LinkBenchmark`) | 150 µs | 300 µs |
| Four more wake-ups: the appending thread and three machines | about 25 µs | 100 µs |
| The cipher four times, CRC-32C three times, and the copies, at 5 to 20 GB/s | | 60 µs, partly counted above |

That is about 0.7 ms, and nine tenths of it is the price of sleeping and waking on a virtual machine. The same C loop took 190 µs a write when the
host was busy. A node's threads wake 20 times a second and find every cache cold, so a loop flatters them.

## What changed

The profile was flat, but a third of it was Ratis's bookkeeping for clients that we do not have: a retry cache, pending requests, watch queues,
and a weak cache that interns every term and index. Each commit also went through two of its threads.

| change | before | after | what was measured |
| --- | --- | --- | --- |
| The leader adds and commits entries itself, and whoever learns of a commit hands it on (6d42c65) | 1,303 | 1,154 | µs an append |
| A follower that is in step gets an `Extension` (cda8c6f) | 1,154 | 980 | the same run |
| BoringSSL for the JDK's TLS (b16cb88) | 1,637 | 1,520 | µs an append of 130 kB; our old socket took 1,536 |
| | 4.5 to 5.7 | 1.5 to 1.6 | CPU s of a new JVM for its set-up, 20 handshakes and 2,000 calls |
| The progress mark is mapped (f309469) | 2.5% | 0.5% | of the benchmark's profile; 1.4% remains in a node |
| A busy log's file gets its length at once (8f02a59) | 1,345 | 1,215 | µs an append; no gain at 90 kB |
| Files of 16 MiB, for 4 (a79110e) | 1,990, 2,254 | 1,744, 2,061 | µs an append of 160 kB |
| Peers' frames are copied once, over epoll (fc0a174) | 270, 370 | 240, 340 | µs a call of 3 kB, and of 130 kB |

Three pairs ran in turn on a quiet 32-core machine, 29cc4aa against 8eb0c40, which lacks the larger files and has other work too. Each was a new cluster on 16 cores, given
`harbor-watch check --rate 400000 --scrutiny stream --no-score --seconds 52 --warm-up 32 --seed 5521`, and measured from second 35.

| | 29cc4aa | 8eb0c40 |
| --- | --- | --- |
| The logs' threads, ms of CPU a second | 406, 410, 428 | 287, 254, 265 |
| An append of 160 kB, ms | 3.4, 3.4, 3.5 | 2.4, 2.1, 2.2 |
| Its context switches | 27 to 28 | 22 to 23 |
| Links between peers, ms a second | 79, 77, 81 | 60, 55, 58 |
| The collector, ms a second | 126, 96, 102 | 37, 34, 35 |
| Longest stall of the stream, ms | 192, 223, 212 | 101, 97, 95 |
| `LogBenchmark 40 45000 12 8`, cores | 1.06, 1.04, 0.77 | 0.47, 0.43, 0.41 |

So an append costs about 1 ms, and 7 µs for each kB. **The aim of a few hundred microseconds is missed.** In a node, what is left is half kernel, a third
Java and a sixth native code. By job, the disk is 31%, sockets 14%, TLS 8%, waking 11%, and timers that run whether or not there is an append 10%.

## Why passing Ratis by is safe

Ratis still runs elections, handovers and membership changes, and sees every append that could replace an entry. Our own Raft would have had the same
hot path, so it would have added risk and no speed.

- Ratis changes its role or term, and adds its own entries, only while it holds the division's monitor. We check both and add entries under that monitor.
- A follower whose last entry is of the leader's term holds a prefix of that leader's log. An `Extension` is taken only then, and only in the follower's current term.
  Anything else is declined, and goes through Ratis with its entries, so that the two ways cannot refuse in turn for ever.
- A follower of three already committed an entry by storing it, if the leader had it on disk. The leader now draws the same conclusion from the answer.
  Membership entries and logs of five are committed by Ratis.
- A sender reads the term again after it has put a request together, since a later leader may have changed the log meanwhile.
- Ratis's applying thread follows behind, and is shown a blank for each entry. It takes over when handing on would block: on a replay, or behind a slow machine.
  A review found that it would spin for ever on an entry that had been cut before it got there. That gets a blank too.

`ExtensionTest` and `DurabilityTest` hold the follower's side of this; no test forces the sender's race. Of the reflection into Ratis, the reply pool's has gone. What remains installs our log, reports the leader's own fsync,
and restarts a follower's election timer, which would not hear extensions.

## Stalls

| suspect | what we found | remedy |
| --- | --- | --- |
| The collector | Each replica kept its last 8 MiB of entries, which were copied and then promoted. In the benchmark the heap held 590 MB, and pauses took up to 286 ms. | They go once nobody waits for them (1e8a345): 27 MB, and 10 to 17 ms. They stay while a reader is behind, which would otherwise read each from the disk; that gain was not measured. |
| Fsyncs behind large writes | Beside a write of 40 MB through the file cache, a small fsync took 15 to 19 ms. Beside direct writes of 1 MB it took 2 to 3, and the write cost 7 ms of CPU for 20. | Checkpoints and RocksDB's files are written directly (603b5f6). |
| Checkpoints | One of 10 MB took 7 to 41 ms to capture on the machine's thread, and 15 to 23 ms of CPU to copy and save. Each replica made one every 10 s. | It is no longer copied to be saved, and comes early only for eight times its size of log. **The capture still stops the worker.** |
| RocksDB's writes | No put took over 1 ms of CPU. | None. |
| Deleting files | With `discard`, deleting 40 MB held an fsync for 8 ms. | None. |

Three more pairs ran on a79110e, with and without these remedies and the larger files (seed 6641, seconds 29 to 59). A node was then killed and restarted.

| | without | with |
| --- | --- | --- |
| Checkpoints and RocksDB's flushes, ms of CPU a second | 112, 39, 27 | 15, 19, 15 |
| The logs' threads | 284, 274, 291 | 261, 259, 255 |
| The HTTP thread, which no change touches | 232, 225, 240 | 215, 213, 215 |
| Longest stall, ms | 172, 107, 104 | 96, 91, 86 |
| p99.9, ms | 124, 129, 120 | 112, 110, 116 |
| The restart, s until ready | 7.2, 7.6, 8.1 | 7.2, 7.3, 7.3 |
| The restart, CPU s | 27, 26, 28 | 29, 31, 30 |

The logs' threads fell no more than the HTTP thread, so the larger files' gain is not shown in a node. The collector's time hardly changed either, since the picture holds the same
entries for 1.5 s. Rarer checkpoints cost a restart 3 s of CPU.

**The wrong guess** was the disk. The benchmark's p99 of 100 to 300 ms looked like a shared disk's, and for half an hour we took it for that. The collector's log showed otherwise.
On a busy host all writes did sometimes stop for 300 ms together, and we do not know why.

## One TLS, two ways to drive it

Both kinds of link now share one set-up, `MutualTls`, and one engine. The sockets stay apart. `log.LinkBenchmark`, in its last round, gave these µs of CPU a call:

| bytes | a log's blocking socket | a link between peers | the same, with the hand-off that a disk write needs |
| --- | --- | --- | --- |
| 3,000 | 120 | 240 | 280 |
| 130,000 | 200 | 340 | 440 |

So logs on Netty would add about 0.4 ms to each append. Peers on blocking sockets would need twelve threads for each peer, on every node of a large cluster.

Where BoringSSL's library does not load, Netty takes the JDK's engine. That ran 4,000 calls with its keys renewed every 2 MB. BoringSSL never renews the keys of a connection.
The quicker handshake also showed an old race: Netty's threads, stopped with no quiet period, could end without closing the port.
Our first handshake loop waited on the socket when BoringSSL already held the rest, so it ended only with the first request. `ClusterLifeTest` found that.

## Tried, or thought through, and not kept

| idea | gain | why not |
| --- | --- | --- |
| `O_DSYNC` for a separate fsync | 2 to 4% | Within the noise, and the tests' faulty disk knows only fsync. |
| A huge page for the write buffer | 3% | It needs a native call. |
| Writing over old files | 124 µs a write, for 153 | Only once a log is 12 minutes old. |
| Only the quick compiler | none in the threads | The code is cold whichever compiles it. |
| Stopping Ratis's pause monitors | 4% of the logs, by the profile | More reflection, and it changes when a paused leader steps down. |
| A sender does the leader's write | one wake-up, 4% by the profile | A stalled disk would silence the leader towards that follower. |
| The appending thread writes to both sockets | two wake-ups, 6 to 10% by the profile | A frozen peer could block it, and with it every commit. |
| The third replica fsyncs only now and then | 12% by the profile | Each commit would wait for one chosen follower, and not for the quicker of two. |
| One fsync for several logs | not measured | Records are cut on one beat, but are ready milliseconds apart. The first would wait for the last. |
| RocksDB reserving its files' room | not measured | Files would take more than they hold, which would look like a filling disk. |
