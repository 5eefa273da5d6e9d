# Scaling out

The figures are in docs/scale.md (commit 79862ed; the 32-core runs c961c23; the 8-core runs 5157b25).

**What we expected to stop it.** Cells are hashed over all shards, so at 96 shards nearly every shard borders on every other:
thousands of small messages a second on each node, for ghosts and receipts. Flushes were made to coalesce before the first
large run. The guess was wrong at this size: the links took 0.09 of a node's 1.3 cores, and CPU for each observation was the same
at 48 nodes as at 6. The shards' own threads took 0.55, and replication 0.4.

**What does stop it.**

1. *Cold code.* The first two runs on 48 nodes looked like failures of scale: p99 of 7 to 15 s, and 5 to 12% refused. Both
   converged to 150 ms after 50 to 80 s, and the same load on the same processes, now warm, had p99 123 ms and no refusals. The same
   showed on three nodes, where the return of a killed node was worse than its death (worst p99 1.6 s): a standby never runs the
   tracker. Waiting longer before handing it a worker cannot help, since waiting compiles nothing. A node now rehearses the worker's
   code on a simulated coast first, which brought that figure to 0.24 s. After these runs it was also made to rehearse in an idle
   cluster, before it reports ready. Given 150,000 a second at once, three nodes on 8 heavily shared cores then refused 10 and 16% of the
   first 22 s, against 31 and 21% without (two pairs, run side by side). So it helps, and is no cure: the log, TLS and HTTP code stay cold.
   [Cold starts](cold-start.md) carries on from here.
2. *The slowest node.* At 7,450,000 a second the mean node used 2.6 of its 4 cores, and the cluster still fell behind. Every request
   touches many shards, and an update waits in the stream for the foreign commits that it depends on, so the slowest of 96 workers sets
   everyone's tail. The balancer evens out observations a second, not time, so it does not see a slow machine as such. This is
   inferred: at 8,900,000 the cluster saved 97% while its streams ran 12 s late, and we did not separate the nodes' share of that from the
   checkers'.

Throughput for each node at 48 came to 73% of that at 6, against a goal of 75%. The rates tried were coarse (135,000 held, 155,000 did
not), and each was run once.

**At 1,000 nodes**, by arithmetic and not by test:

| what | at 48 | at 1,000 | the way out |
| --- | --- | --- | --- |
| Heartbeats between all pairs | 470 messages a second a node, 280 connections | 10,000 and 6,000 | gossip to a few peers; keep direct announcements |
| Each shard borders on all | up to 95 neighbours | every cell's neighbours are foreign; a counter for each of 2,000 shards in every commit and cursor | give shards runs of adjacent cells, as the cell map already allows |
| A sensor's request is split over all nodes | tens of rows a part | one row a part | the same |
| The whole topology in each change | a few KB | 100 KB and more, with every move | send edits |
| Placement | milliseconds | quadratic: a test that founds and checks 300 nodes takes 2 s | index candidates by zone |
| Track ids | | 4,096 shards at most | fewer shards a node |

The second row comes first, and it also makes the slowest node everyone's problem.

**Hot cells.** With the balancer, a square with half of all load saved 398,000 a second where even traffic saved all 511,000 offered
(78% at best, against a goal of 80%) and the unbalanced cluster 263,000. The machine was out of CPU: a dense square costs half as much
again for each observation, wherever it runs. With cores to spare, 800,000 a second was balanced in 6 s. At 1,200,000 on a contended
host even traffic collapsed to 250,000, with 27 moves between workers that were all strained; the balancer has since stopped giving
cells to a strained worker.

**A cut link.** With only the link between two nodes cut, both stay in the majority, no election happens, and letters between their
shards waited 10 s for the heal. Messages now go through a third node (the others' slowest observation: 84 ms). A node that could dial
but not be dialled still delayed some by 13 s, until nodes also sent on the connections that they had accepted (1.6 s).
