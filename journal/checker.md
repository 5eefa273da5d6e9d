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
