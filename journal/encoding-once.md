# Where the picture is encoded

**The problem.** Every node with an officer applies and encodes every commit. 200 officers cost three nodes 0.54 cores, where a bare fan-out on one takes 0.125.
The plan was that a tile's owner encodes it once, and other nodes subscribe by tile and pass the bytes on.

## What the views cost

One node's part of the brief was played from a recording of `tessaly`: 152,000 updates a second from six shards, 60,000 tracks, and 67 officers, through the real picture and HTTP server, without TLS.
The machine was shared and busy, so compare these figures only with each other.

| ns an update | |
| --- | --- |
| 0.10.0's views' thread | 1,470 |
| Its event loops, which write the frames | 870 |
| The floor if a node applies and encodes for itself (`TileFloors`, three warm runs) | 346 to 373 |
| The floor if it only keeps the owner's records | 53 to 60 |

In a profile of a real node, the views' thread spent 44% on applying commits, 15% on encoding tiles, 14% on a sweep for changed names, and 13% on each screen's frames. That node was overloaded and made few frames, so the last share is low.

## What subscribing by tile would gain

- **No node could leave out a tile.** The 61 local views of one node touch tiles that hold 97% of the tracks, and one officer in ten watches them all.
- **It saves about 300 ns an update on each node but the owner.** That is an eighth of what a node's officers cost now. The rest is paid where the screens are.
- **It adds bytes between sites.** A node that has a copy of the shard has its commits already, and would get 14 bytes an update more. Only a node without a copy gains.
- **With three copies it adds a round trip.** A follower knows of a commit as it stores it. The owner knows half a round trip later, and its tiles take another half.
- **It replaces nothing.** Reads, JSON views and a cluster at level 1 need the table of whole rows, and the rule of the highest version needs each track's state where the shards meet.

The first two points are measured, and the others follow from the design. So it was not built. It is worth looking at again once a node's own costs are near their floor.

## What a view of a whole coast needs

It takes 1.8 MB a second. A screen carries each symbol along its course, so an update says nothing new unless it departs from that. These are the records a second that would be left, from 16 s of the same recording.
A change of status, kind or flags always counts.

| an update is sent once it is off by | or its velocity by | or after | records a second |
| --- | --- | --- | --- |
| 25 m | 2.5 m/s | 8 s | 8,400 |
| 50 m | 5 m/s | 8 s | 7,600 |
| 100 m | 10 m/s | 8 s | 7,500 |
| 50 m | 5 m/s | 5 s | 10,700 |

The time decides, and the distance hardly matters. So one tolerance of 25 m serves every screen whose pixels are larger, and they can all share their sections. 8 s stays under the 10 s from which the console shows a position's age.

`coarse=true` was built on that, with 25 m, 2.5 m/s and 7 s. A whole coast takes 157 kB a second in place of 1,805. Each track has its turn at a phase that its id decides, so nothing is scanned, and a new table gives no bursts.

A timer that sends the last update of a track that has fallen quiet was designed and dropped. A screen that began after that update has it already, and no view may repeat a version.
So such a track stays up to 7 s behind, within the tolerances, until it coasts. The console's panel then turned out to prefer a track's record to the view, as it was newer, and to call the track live in a frozen picture. It now takes staleness from the view.

## Making a node's own work cheaper

A profile of the same replay gave these parts. Those after are from a later hour on the same busy machine, where like runs differ by a fifth, and at times by half.

| ns an update | before | after | change |
| --- | --- | --- | --- |
| Unpacking the rows | 130 | 85 | none, so a third of each fall may be the machine's |
| Finding and storing them | 480 | 350 | Shorter loops for the cache misses, and no names; 35 more for coarse views |
| Looking for changed names | 115 | 0 | The directory tells of them. |
| Encoding tiles | 385 | 180 | A log of each tile's changes replaces a scan of its slots; whole coasts are coarse. |
| Each screen's part | 380 | 135 | A screen keeps its list of tiles, and departures are found once for all. |
| Waking the event loops | 180 | 25 | Once a round, and not for each frame |
| The event loops | 970 | 390 | The same; and a frame that the socket takes at once is copied once, and not queued. |

Without the profiler, the views' thread and the event loops together took these ms a second. Each line is a pair of runs, made at once or in turn.

| step | without | with |
| --- | --- | --- |
| All of the above, but for coarse views | 284 | 172 |
| Waking the views' thread only when a frame's commits are in, and small frames first | 164 and 172, in no known order | |
| A short path for routine updates ([patch](encoding-once-routine.patch)), which was dropped | 198; 187 | 188; 190 |

Coarse views saved no CPU that showed here, where 6 of the 67 screens watch a coast and there is no TLS. The later wake saved none that showed either; it halved the thread's time in parking, and spares the shards' threads their calls.
Building all frames first and handing them over in one loop failed on two cores: each woken loop took the core, wrote one frame and slept again. So a frame is now queued without a wake.

With four coasts, 333 screens and 170 more that arrive at once, the two took 1,135 ms a second against 1,224. But they sent 13,200 frames a second against 8,900. `FramePace` gives frames a third of the thread's time, so on a busy node a saving turns into fresher screens.

## On a cluster

`load.Load --officers 200 --warm 30 --window 10`, on three nodes of two cores, with three clusters side by side on 32 cores. The old and the new took turns.

| round | seconds that the host withheld; old, new | cores with no officers | old | first step | with coarse views | all | p99 ms, stream and screen; old | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 44, 158 | 2.95 | 3.57, 3.41 | 4.05 | 4.21 | 4.01 | 76, 100; 116, 171 | 213, 337 |
| 2 | 26, 35 | 3.04 | 3.57, 3.59 | 3.99 | 3.93 | 4.00 | 94, 188; 83, 201 | 123, 154 |
| 3 | 2, 1 | 3.17 | 3.61, 3.77 | 3.68 | 3.60 | 3.54 | 93, 144; 93, 153 | 98, 124 |

**This shows no gain in CPU.** Only the quiet round has the new code ahead, by no more than like runs differ. The second has it 0.4 cores behind, which is unexplained. The test was badly laid out: such nodes are still compiling after 30 s, and
old and new should have run side by side. In the last two rounds, screens were about 30 ms behind the stream, where they had been 50 to 120.

## What is left

- The aims were 0.125 cores for 200 officers, and 35 ms. Both are missed. A report waits up to 25 ms for its beat, so 35 needs a shorter beat, and that means more frames.
- Unpacking, storing and encoding take about 615 ns against the floor's 360, and the profile is flat. A write to a socket is over 40% of the event loops' time.
- That first part is now half of a node's cost, and every node pays it, on one thread. At 1,600,000 updates a second it would nearly fill that thread. So the owner's tiles would gain more than they did. They would gain nothing, though,
  on a node whose officers search, since that keeps the table of whole rows. Reads must go to the owners first.
