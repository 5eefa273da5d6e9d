# Links that are too narrow

**The problem.** With less bandwidth between the nodes than the load needed, 0.9.0 saved about 40% of it, at a p99 of 30 s. Its leaders resigned 49 times in 30 s. Packet loss under Reno did the same.
Four things fed each other. Steps grew when commits were slow. Readers fetched again what their replica lacked. Transfers were resent every 400 ms. And a leader took a long append for a dead link.

**The method.** Three nodes of one core, each in a network namespace, 20 ms apart, with a shaper and a queue of 100 packets on each link, and BBR unless stated. The Java client sends `tessaly`.
*p99* is from first send to seen, in the worst 10 s, for a reader that may change node. The machine was shared and mostly overloaded, so each row is one noisy run.
`NarrowLinkTest` does the like in the simulation, and `faults narrow-links` on real processes.

## What each step gained

With 30,000 objects and 74,000 reports a second, which need about 16 Mbit/s. Each row has the steps above it too.

| step | Mbit/s | seen a second | p99, s | what then filled the links |
| --- | --- | --- | --- | --- |
| 0.9.0 | 10 | 31,000 | 29.8 | |
| A window of bytes, no fetching of what is fed, no resigning while bytes arrive. Appends in a lane of their own. | 10 | 28,000 | 15.2 | No election, but the balancer moved cells off every worker that refused. |
| Reminders in place of resent transfers | 10 | 20,000 | 30.2 | Reports passed on between nodes, 40% of all bytes |
| Those in their own lane, and appends back with ghosts and transfers. A worker that waits for links is not busy. | 10 | 36,000 | 16.8 | Followers that fell behind, and their readers |
| No summaries on full links; the best round trip is not learnt from a busy link | 12 | 39,000 | 19.2 | The same |
| All followers are waited for on full links; no fetching from a third node with a full link | 12 | 56,000 | 3.7 | Cell moves, in records of 2 MB |
| [Slow nodes](slow-nodes.md), as first written, and moves in small chunks | 12 | 31,000 | 29.6 | 17 handovers, and the ids sent to each new worker |
| No verdicts on full links; those ids in the bulk lane, and paced | 77% of need | 40,000 | 21.8 | The client's detours. A build ran beside this one. |
| A detour is tried with one request; a sender ignores lagging readers | 77% of need | 47,000 | 3.9 | One follower on a slightly fuller link. The nodes were short of CPU. |

In the last two, memos had for a while grown from 4 to 25 bytes a report, which thinning does not shrink. The second step made its run worse and the next better, so single runs cannot show what it gains.
In the simulation, leaving summaries out, together with the change beside it, took the saved share from 73% to 82%.

`faults narrow-links` then found two more causes, since it also has views and readers that change node. Those read a late node's log from its leader, though the node had it: p99 was 13 s, and 1.9 s once they read it locally.
And the follower that a leader waits for has the only queue, so it was taken for slow.

## The result

With 20,000 objects and 47,000 reports a second, and each link at 77% of what the links had just needed on average, for 20 s.

| build | seen a second | p99, s | p99 in the next 10 s | resignations |
| --- | --- | --- | --- | --- |
| 0.9.0, one run | 46,000, late | 11.8 | 3.7 | 1 |
| Before the last two causes were mended | 40,000 | 1.5 | 0.6 | 0 |
| Now, two runs | 43,000; 40,000 | 1.6; 2.0 | 0.4; 0.3 | 0 |

More than 77% is saved because summaries are left out, and because the need was measured soon after the start, while cells still moved. In so short a run 0.9.0 queues nearly everything, and has not yet collapsed.
The third run of `faults narrow-links`, with both causes mended, passed: 91% was saved at a p99 of 2.3 s, but a reader that stayed with one node had 4.8 s.

In one run each, the p99 through a freeze was 1.0 s in both builds, and through a kill 0.4 s. A second kill of this build had 0.9 s in the second of the takeover. Ten seconds later, as the node
returned, every reader stalled for 3 s, with no election. The machine was overloaded, and [its disk is the likely cause](bugs/readers-stall-as-a-node-returns.md).

## The design

**A window, and not a rate.** Each confirmation shows how many bytes the path carries in its best round trip and 200 ms more, as in FAST TCP. A rate would need the capacity, which shows only while the link is full.
The window grows fourfold at most, since a shaper lets a first burst through. A second window, of 800 ms, covers what is uncommitted, and so the disks. Entries are cut at 256 KiB, not 2 MiB, so that the window has something to meter.

**The best round trip.** At first it crept up whenever a small append was slow. Logs then took each other's queue for distance, and all reached the cap of 400 ms. A follower now says in each answer whether a
message is part way in. A link that is mostly found so is busy, and teaches nothing about its length. The same flag keeps a leader in office, and keeps a request from timing out behind its own answer.

**Who is waited for.** Admitting by the majority alone lets every node fall behind in some log. Waiting for all lets one bad link throttle the cluster. We first waited for followers whose windows were like the majority's,
but windows are noisy, and a follower that escaped once never returned. Now the others are waited for while the majority's own link is full, or is busy while theirs is full. One that is over 1.5 s behind gets
450 ms of each 2 s instead, or it would never catch up.

**Lanes.** Giving appends a connection of their own was a wrong guess. Ghosts and transfers follow from what was admitted, and in one queue with the appends they slow admission until all fits. In another, their queue grew unseen.
What needs to be apart is what was not admitted: reports on their way to a worker.

**Moves.** Pacing them by their receipts would also have slowed the relief of a worker that is short of CPU, so they go by whether the links are full.

## Moves on full links

With 15% to spare on average, and a careless controller that moves a cell every 400 ms, one seed of `NarrowLinkTest` had a p99 of 4.0 s. **The wrong guess** was that the tracker's larger notes had broken it.
The other seeds had 1.0 to 2.6 s, so it had only ever passed by a little. We listed each late report with the times at which it was admitted, applied and seen. The latest had been *admitted* after 3.2 to 3.8 s:
they had waited at a cell's old owner, and the new one, which had no queue, took them at any age.

A harsher case then showed two more causes. It has 77% of the bandwidth, steps that take four times as long, and moves throughout. Each row has the steps above it too, and gives p99 in seconds and the share saved, for seed 1.

| step | 15% to spare | the harsher case |
| --- | --- | --- |
| 0.10.0 | 4.0, 96% | |
| On full links a report waits for at most 1.7 s, less its commit. A move begins with 4,000 ids, not 25,000. | 2.0, 95% | 3.6, 54% |
| A move stands still in a step that finds reports waiting | 2.1, 98% | 3.9, 61% |
| Links count as full also while the leader waits for one full link, and the other is busy | 2.0, 99% | 3.1, 63% |
| A move stands still for 2 s after such a step | **1.4, 99.6%** | **1.8, 84%** |

The third step matters because a leader that waits for its worse link leaves the better one with room. The links then did not count as full, so summaries and moves began again, and the follower fell too far behind to be waited for.
The fourth matters because a step that has refused its overdue rows finds an empty queue. A move that has stood still for a minute is dropped.

Seeds 1 to 10 now have 0.7 to 1.8 s, and save 93 to 100%. The price is that some moves end only once the links have room.

A node that is paused for 5 s, and not killed, had been left out of the test, since p99 was 4.0 s. That was the simulated sensors, which waited 5 s for a frozen node. With the Java client's limit of 1 s it is 0.9 s.

## What is left

- A gateway bounds what it passes on by sender, and not by link. A client that sends to any node was not measured on narrow links.
- Ghosts are about 12% of the bytes, and fall little with the load.
- Under Reno, one connection to each peer limits what a lossy link carries. With 0.4% of loss, one run saw 37,000 a second at a p99 of 2.4 s, with the large memos and no election. 0.9.0 saw 63,000 at 27 s, and 25,000 afterwards.
  Several connections would carry more, but a log's appends would have to be put back in order.
- Cubic was not measured, since the test machine does not allow it.
- A worker still gives up after 5 s without a commit, even if bytes arrive.
- A checkpoint's copy takes its share of a link as TCP gives it. That was not run on a narrow link.
