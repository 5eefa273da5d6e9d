# The log library, and its transport

**The problem.** Each shard needs a replicated log with real fsync, membership changes and TLS, at about 40 MB/s over six
logs. The log was expected to be the system's largest cost, in a budget of 3 cores.

## The library

A spike ran three JVMs on one machine. Cores are summed over the three, in one 12 s run each:

| | 25 MB/s in 760 appends/s | 30 MB/s in 300 | 30 MB/s in 150 |
| --- | --- | --- | --- |
| Apache Ratis 3.3.0 over gRPC | 3.8 | 2.5 | 1.4 |
| SOFAJRaft 1.4.1, with a probe's file store that had no recovery or checksum | 2.8 | 1.8 | 1.4 |
| Replicate and fsync, with no Raft | 0.9 | 0.6 | 0.4 |

The cost is per append, and at our rate the two libraries are level. Ratis had 159 commits in 2026 to SOFAJRaft's 10, shades
its dependencies, and brings its own log files. SOFAJRaft would commit past a slow leader's disk, which Ratis does not.
MicroRaft's leader timeout is in whole seconds. BookKeeper is a second system to run, and Aeron Cluster has no dynamic
membership in its open version. So: Ratis.

## The transport

We built both. Commit `5c8b8d9` has Ratis's own gRPC. From `08301d7` on, Ratis runs over pooled, blocking TLS sockets, with
one request out to each follower at a time. The log benchmark ran on each in turn, three times, on 4 cores of a busy
machine; the second column is commit `25613bc`.

| | gRPC | sockets |
| --- | --- | --- |
| cores at 40 MB/s | 0.85, 0.82, 0.82 | 0.64, 0.62, 0.68 |
| commit on the leader, p50 | 3.5 to 5.7 ms | 3.2 to 3.7 ms |
| commit on a follower, p50 | 44 to 46 ms | 3.5 to 4.0 ms |
| cores when idle | 0.28, 0.25, 0.27 | 0.21, 0.22, 0.24 |
| commit on a follower when idle, p50 | 155 ms | 3 to 4 ms |

The saving in CPU is a quarter. A first, careless comparison suggested half, and the message of `08301d7` says so; it is
wrong. The larger gain is the followers': over gRPC they heard of a commit only with the next append or heartbeat, and
clients read from followers. The sockets also let each log have its own Ratis server, so that a restart loads them side by
side, and they show a killed leader at once ([failover time](failover-time.md)). The gate had needed two dynamic proxies
around gRPC, and now needs none. The price is about 300 lines of plumbing, and a sender of our own.

## What it costs now

In a three-node cluster at 400,000 observations a second, the log's threads took 0.8 of 3.6 cores, and the shards' own
threads 2.2. So the guess was wrong: the log is not the top cost, and we did not try a second library.

A profile of the log alone is flat. Parking and waking threads is 13%, sockets 13%, Ratis's checksum in plain Java 12%,
fsync 10%, zero-filling each entry's place in the file 9%, and TLS 8%. Ratis's metrics were 4%, and are now switched off.
Over half of the idle figure is the JIT compiler, which at that pace is still at work after a minute.

## Trimming it

Three changes went in together. Each file's checksum is swapped for the JDK's after its first flush (`FastChecksum`), which
took it from 4.6% of the logs' samples to 0.4%. The link's thread makes its own reply (`ReplyPool`), which saves 1,500 of
11,000 wake-ups a second. Sockets are buffered beneath TLS (`BufferedSocket`); we did not measure that alone. The first two
set private fields of Ratis's.

Three nodes and the checker shared 9 cores of a busy machine, at
`harbor-watch check --rate 400000 --scrutiny stream --no-score --seconds 40 --warm-up 22`. CPU is from the last 13 s, and the
order was before, after, after, before, before, after.

| | before (4cca38d) | after |
| --- | --- | --- |
| the logs' threads, cores | 0.71, 0.75, 0.69 | 0.72, 0.63, 0.60 |
| all threads, cores | 3.03, 3.23, 3.02 | 3.27, 2.97, 2.95 |
| p99, ms | 51, 61, 59 | 56, 54, 55 |
| largest node, GiB | 1.9, 2.1, 2.0 | 2.7, 2.3, 2.0 |
| idle cores, 20 s and 90 s after `ready` (one run, side by side) | 0.49, 0.34 | 0.45, 0.36 |

So the logs are about a tenth cheaper, which is within the noise of the whole, and idling is no cheaper.

**The wrong guess.** A first pair showed 1.50 cores falling to 1.01. Much of that was the virtual machine: in the first run an
eighth of the logs' samples were the kernel clearing new pages for the file cache, and in the second almost none. It also
made zero-filling look like 18%. It is 7%, and about half of that is finding pages, which the entry's own write would then do.

| left alone | why |
| --- | --- |
| Direct I/O | It avoids the file cache, but a restart reads the whole log, and would then read it from the disk. Not built. |
| No separate message for a commit | A follower of three could infer it if the leader sent only what it had fsynced. That puts two fsyncs in series, and hides a leader's stalled disk. Not built. |
| Stopping Ratis's pause monitors | It saves 0.01 cores, but changes when a paused leader steps down. The idle "after" run had this too. |
| Fewer heartbeats | They are the margin against needless elections. |
| An idle record each second, in place of four | The only large idle gain: 0.34 and 0.26 cores in the run above. Idle cursors and lag would be four times coarser. |

Of an idle cluster's 0.34 cores, the logs take 0.15, the compiler 0.07, polling timers and the threads they wake 0.07, and
links between nodes 0.03.

`FastChecksum` and `ReplyPool` have since gone with Ratis's file layer, and two rows of that table were built after all: see
[our own files](log-files.md).

## Traps in Ratis 3.3.0

We hit the first three; the others are from reading its source. Each has a workaround beside the code that it concerns.

- Closing a log holds a lock that its cache thread may be waiting for, and then waits for that thread. We stop the thread
  first, by reflection.
- A leader that removes itself closes while it holds its lock, and waits for a pool whose tasks want that lock.
- It ignores the vote of an empty log, even when that is the only way to a leader.
- An append is checked under a lock and made outside it, so a vote in between could overlook acknowledged entries.
- An entry that is sent twice is confirmed the second time without waiting for the disk.
- A sender's wake-up is lost if it comes just before the wait.
- A leader looks for a lost majority only while nothing is appended.
