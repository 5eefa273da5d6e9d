# Our own files under Ratis's consensus

**The problem.** A follower whose tail had been replaced confirmed a resent entry that was in no file. Ratis lowers its flush
index only when the truncation has run. Reading on in its file layer, we found more of the kind: no fsync of the folder, a
failed truncation that is logged and ignored, and a failed close that is swallowed. It also reads every file at each start, and we
wanted logs eight times as long.

| option | verdict |
| --- | --- |
| Patch each from outside | Not built. There were five private fields in use already, and each fix needed another. A start would still read everything. |
| **Keep Ratis's consensus, and give it a log of ours** | Chosen. `RaftLog` is a public interface, though no setting takes one, so `RatisInternals` sets it. The format is unchanged, and we already parsed it for repairs. |
| Our own Raft | Not built. It would save some of the 5% that is Ratis's own code, and put elections and membership changes at risk. |

`FileLog` has one rule. The entries up to `durableIndex` are on disk as they are in memory, and a truncation lowers that index at once.
An answer waits for that index, so an entry that comes twice needs no special case.

## The test, and what it found

`DurabilityTest` runs the real module on a file system that stalls, fails and loses power, and knows what a power cut would
leave. We ran it on 0.4.0's jars, with that file system made the JVM's default, and turned one kind of fault on at a time.

| on 0.4.0 | seeds that failed |
| --- | --- |
| Stalls, with file names taken as durable | 0 of 6 |
| The same, and leaders that replace the tail | 6 of 6 |
| Stalls and failed writes, with no replacing | 3 of 4 |
| Names durable only once their folder is fsynced | 2 of 2 |

We had not expected the third row, and ran it only as a control. The likely cause: after a failed fsync the bytes can still be read, so
the repair finds them sound, and its own fsync has nothing to write. The repair now writes the last file again.

The tests for a held lock, for lost files and for a membership entry between pieces also fail on 0.4.0. The last was known
only from reading, and had a twin: a cursor that began inside such a record skipped it.

**RocksDB deletes too.** With `CURRENT` missing it makes a new store and removes the old tables, and it removes those that a
shortened manifest does not name. A store is now checked read-only first.

## Full disks

The reserve is a level of free space, and not a file. A ballast file helps only against another program, which would take
that room too; the old part of the log is ballast enough. What mattered on a 200 MB disk was that ten seconds of log outgrew it, so a
checkpoint is also due when the log has grown by a thirty-second of the room. Of 30 s at 300,000 a second on such disks, under 1% was then refused,
and nothing afterwards. When another program held the disks full for 15 s, the cluster was back within 15 s more.

## What an append costs

In a storm the cost is per append, not per byte: the logs took as much CPU at 150,000 a second as at 400,000. Each append woke
threads about 44 times over three nodes, and on these virtual machines a wake-up finds cold caches. One call between two sockets takes 75 µs of
CPU back to back, and 300 µs with 2 ms between calls.

| change | what it removes |
| --- | --- |
| The leader of three fsyncs first, then sends | The message that announces a commit: half of all calls. The price is two fsyncs in series, so a disk slower than 8 ms, or a write that has taken 25 ms, goes back to the old way. That also keeps a stalled leader visible. |
| The thread that has the entries writes them | Two wake-ups on each replica. The watchdog tells the leader that a stalled follower lives. |
| Ratis's threads are woken only when they have work | About five wake-ups. This keeps one reach into its reply pool. |
| Direct I/O, and no zero-filling | In a loop of 50 kB writes with fsync, 134 µs of CPU for 255. In a node, finding pages for the file cache was 4% of all CPU. |
| A checkpoint every 30 s unless the log is busy | Up to two thirds of 3.4%. |

A cluster's context switches in a storm fell from 16,000 a second to 9,000. Commit 75abfd7 has the same files with a writing thread and the file cache.

`log.LogBenchmark` ran both versions side by side, three times, on a swamped machine:

| | 0.4.0, cores | now | p99 of a commit on the leader, ms: 0.4.0 | now |
| --- | --- | --- | --- | --- |
| 240 appends a second of 45 kB | 1.03, 1.13, 1.19 | 0.82, 0.84, 0.92 | 155, 59, 51 | 124, 158, 108 |
| 150 of 270 kB | 1.21, 1.25, 1.37 | 0.81, 0.97, 0.97 | 73, 114, 78 | 101, 90, 41 |

That is a quarter less CPU. The tail with small entries was worse in two runs of three. Two fsyncs in series may be why, and it needs a quiet machine to tell.

**Longer logs.** Three nodes took 150,000 a second for ten minutes, and each then held 3.6 GB of log. A cursor from the start was
accepted, and its reader caught up in under 30 s at about 85 MB/s. A node that was killed then was ready in 3.9 s. Resident memory was 2.5 to 3.1 GiB, and
flat over the last three minutes.

| not kept | why |
| --- | --- |
| Reusing old files | 60 µs a write for 134, but only once a log is 12 minutes old, and old bytes behind the end complicate the repair. |
| One fsync for several logs | Not built. At 40 appends a second a log and under 1 ms each, they seldom meet, so it would have to wait. |
| Native TLS | The cipher is 0.6% of all CPU, and handshakes 2.4% of a start. Amazon's Corretto provider gave a start of 39 CPU seconds for 41. Conscrypt made no link through our buffered socket, and we did not pursue it or netty-tcnative. |
| One transport for logs and other messages | A call of 40 kB costs 280 to 330 µs on the logs' blocking sockets. On the Netty links it costs 500 to 720 µs, and 670 to 870 with the hand-off that a disk write needs (three rounds, paced). The links stay for what must never block a thread. |

**The wrong guess** was that TLS and copying were the cost of the senders. What remains is flat: system calls, wake-ups, and code that
runs too seldom to be compiled in its first minute. Fewer appends seemed the only large saving left. [A third more](append-cost.md) was in fact Ratis's.
