# The checker and the fault suite

**The problem.** Check each of 400,000 observations a second on five streams, for an hour, without becoming the bottleneck,
and without trusting the server.

## Accounting

| option | verdict |
| --- | --- |
| Write a history, and check it afterwards | Not built: an hour is 1.4 billion reports on each stream. |
| Sums of hashes of the saved and the listed ids | Not built: it cannot allow for unknown outcomes, name the lost report, or time anything. |
| **One 64-bit word for each report, in pages by sensor and `seq`, judged and freed after 100 s** | Chosen. |

The word holds the first send, the answers, which streams have listed the report, and a hash of its track. One thread
judges, so a planted fault is a plain unit test. Times are stamped by the receiving threads, so its queue adds nothing to
the latency. At 406,000 a second the whole checker, with the simulator, the scorer and four streams over TLS, took 1.8
cores.

Latency counts from when a packet was due, not from when it left. Otherwise a stalled cluster would slow the sender and hide
the stall.

**Over several machines** we weighed merging files afterwards (bitmaps of hundreds of MB, sampled latency, and two clocks)
against relaying. Each checker reads some shards and relays each update to the checker that sent its reports. The same judge
then works unchanged, on one clock. The price: the relay's delay counts against the cluster, and the order of versions is
checked only within each checker's shards.

## Faults

Partitions use network namespaces and `nft`. Proxies would need no root, but a Raft group has one address for each member,
so a proxy could not tell who was calling. Dropping packets one way is, for TCP, the same as dropping both, so the one-way
cases drop by who opened the connection. A slow disk is a loop-mounted file system that is frozen and thawed, which leaves
the rest of the process at full speed.

## What we got wrong

- The streams tied to one node wait for ever, so that they hear what a frozen node says on waking. After a real power cut no
  connection is closed, so they hung, and were then excused in silence. The run passed on one stream, not four. We saw it
  only as zeroes in the timeline. They now reconnect when the node answers anew, and the report names any excused stream.
- The flood of the overload case first shared a sender with the ordinary sensors, so it starved them in our own queue.
- The storm case took its time from the wrong scenario, and killed the node 30 s after the flush.
- On a shared machine with a load average of 100, a full-size run had a p99 of 27 s; on quiet machines a build of a few
  minutes later had 94 ms. Timings from a busy machine say nothing.
- The check that a view is complete first went by the frame's time, and blamed a view that had said in `stale_shards` that it
  was partial. It now goes by that field. The view's frame time was misleading too, and is now 0 until every shard is in.

## What the suite found

| case | fault | outcome |
| --- | --- | --- |
| `flipped-store-byte` | A damaged store file halted the node. | Fixed: the replica is copied again. |
| Restarts at 400,000/s | Each restart reset the log's age, so it grew until the disk was full, and then could not be cut. | Fixed. |
| `random`, at a full disk, twice | A log was cut ahead of its replay, never closed, and halted the node two minutes later. Five runs of `full-disk` alone missed it. | Fixed; three full disks since then were clean, which is thin proof. |
| A killed node's return | Its cold JVM took workers back, and cost more than its death: a p99 of 1.6 s against 0.23 s. | Fixed by warming up first. |
| `one-link`, `one-way-in` | Messages between two shards waited for the link to heal. | Fixed by a relay through the third node. |
| `overload` | The wait was in front of the workers, which could not see it: p99 29 s. | 2.1 s; quiet sensors still lose 3%. |
| All | Objects shown twice for over 10 s: 34 in a full-size run with one kill, and 315 with all killed. | Down to 2 with one kill. Not fixed. |

An hour of `random` at 3,000 objects, on the build from before most of these fixes, had 85 faults and 22,009,417 saved
observations. It broke only the promise on doubles, 541 times. The largest data folder stayed under 213 MiB, and the largest
node between 0.9 and 1.6 GiB. Nodes were killed every few minutes, so that says nothing about a slow leak. The hour has not been
run at full size, nor on the fixed build.
