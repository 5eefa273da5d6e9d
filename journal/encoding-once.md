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
