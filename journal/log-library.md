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
The checksum would be nearly free with the JDK's, but only by replacing a class inside Ratis, for 2% of the system. Over
half of the idle figure is the JIT compiler, which at that pace is still at work after a minute.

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
