# Screens by area

**The problem.** Every node with a screen applied every row of the cluster, at about 350 ns each, and encoded it again for its frames. So a larger cluster made each report dearer.
A frame cost about 26 µs whatever it held, 19 of them in the socket, and `FramePace` spent every saving on more frames. At national size the views took 5 to 8 µs for a report.

## A node mirrors an area

The table holds the squares of 0.1 degrees that a view or a read has wanted in the last 30 s. Of any other row, a node unpacks the id and the position, and looks the id up.
It cannot skip them unread, since a track that it holds may have left.

| the hard part | options | chosen |
| --- | --- | --- |
| A lagging shard brings back a track that is now elsewhere | Keep a version for every track in the world; or decode each handoff against its receiver's count | Note only the rows that *arrive* from another shard, since versions are in order within one |
| The area grows | A table for each area duplicates the work where they overlap. Reloading a shard freezes the open views, and loses how tracks ended. | A snapshot fills in only the new part. The commits that have passed it are applied again, which the rule of the highest version makes harmless. |
| The area shrinks | | A dropped track is buried one version early, so that its own row may come back and no older one |

`AreaViewTest` first passed with each of those three rules taken out. Its tracks did not move as they arrived, and its snapshots came at once. Now each removal fails it.

## Clients find the node

Clients rank the nodes by a hash of the 6 by 8 degrees around a view's middle. A node may decline: first if it serves only other coasts, and then only if it has 160 views for each of up to four cores.
It decides alone and at once, so a crowd of new screens cannot stampede on stale gossip.

- Small squares, spread over all nodes, balance better. But a view of the whole coast then mirrors it a second time, so by estimate a row is applied 2.1 times, against 1.3.
- The hash alone put two of four coasts on one of six nodes, and they spilled onto all the others. Hence the first round of asking.
- In an overloaded start, timeouts scattered the screens over all twelve nodes for good. So the Java client now looks at a view's home every 5 to 15 s, and moves back when it is calm. The console returns only at its next pan.
- A frozen home stops all of a coast's screens, and the next node must load the coast first. The worst 10 s p99 to a screen went from 607 to 915 ms. With a patience of 500 ms in place of 750, it was 751 against 735.

Clients of 0.13.0, and those behind a balanced address, still spread a coast over all nodes. They gain only from the frames' budget, and where a node's screens leave some coasts out.

## Reads go to the owners

One search or one look at a track made its node mirror the world for 30 s, which would have undone all this. They now take [the path of large clusters](many-shards.md) everywhere, and the area gains just the tracks that were found.
At first that scanned every shard twice for each key that an officer typed. The second round now reads only the tracks that have arrived since the first, snapshots are shared and paced, and a node has two searches under way.
The price is three barriers in place of one. A read of a box still goes through the node's own mirror.

A node without a copy of a shard now gets commits without their observations, ids and tracker states: a quarter of the bytes in the simulation. It still gets the rows of every coast, since cells are hashed over all shards, and the sender cannot know which tracks the asker holds.

## Frames have a budget

A node's screens share 5,000 frames a second, and fewer once the process uses over half of its cores. So 200 screens get one every 50 ms, and 500 every 100 ms.

## Figures

Each is one pair of runs of `load.Load`, the new build first, with all nodes on six cores of a busy Xeon. The old build is the one before these changes. The event loops also take the observations.

| load | CPU for a report, ns: views' threads | event loops | p99 to a screen, ms |
| --- | --- | --- | --- |
| Three nodes, 150,000 a second, 200 screens | 1,989 → 888 | 2,168 → 1,692 | **73 → 125** |
| Six nodes, four coasts, 48,000 a second, 200 screens: areas alone, since the budget does not bind | 5,179 → 2,712 | 7,583 → 7,423 | 125 → 113 |
| The same with 2,000 screens | 11,080 → 6,874 | 21,528 → 9,484 | 1,119 → 259, but the old build's load had no CPU to spare |

With the first round of asking, a later run of that last load had four coasts on exactly four nodes, and took 5,796 and 9,259 ns. Its p99 to a screen was 405 ms, and on the stream 267, under a profiler.

Twelve nodes did not fit on six cores: both builds refused reports, and the compilers took a third of the CPU. The full national load was not run.

## What failed, or was not built

- **The JSON stream** takes 0.8 µs for a report, of which 470 ns write the lines. Keeping the leading digits of times and positions, and the sensors' names, took a warm line from 293, 313 and 319 ns to 293, 291 and 293, so it was dropped.
- **Sockets** are half kernel, and the rest is flat. Only fewer frames help.
- **One follower for tracks and alerts.** They look alike, but the alerts' replica filters, so a quiet shard costs two answers a second and not forty, and a cursor is served from 2,000 changes in memory. Nodes of 0.13.0 also ask on that channel, so its
  answering half must stay for this release. What is left to share is about 30 lines.
- **Applying a row** still takes 365 ns, in four dependent cache misses. A table that keeps a track's place beside its id would have two.
