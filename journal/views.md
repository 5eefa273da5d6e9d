# Views: "what changed since stamp S", once for each tile

**The problem.** 200 officers, 20 of them with all 60,000 tracks, for one core and 1 MB/s each. In a storm nearly every
track changes each second, which leaves 16 bytes a track. An update line is about 200 bytes, and a stored row 88.

**Where tiles are made.** The first design had each shard encode tiles and nodes relay them. But cells are hashed over
shards, so a tile has several owners, and a track that changes shards needs somebody to keep its highest version anyway.
On three nodes each already has every commit. So each node keeps one table of tracks by tile, only while somebody is
looking, and only of the shards that they need.

**The encoding.**

| option | bytes a change | why not |
| --- | --- | --- |
| Id, version and absolute fields | about 30, on paper | twice the budget |
| Differences from the tile's previous frame | about 9, on paper | a client that skips a frame needs a whole new picture, just when it is slow |
| **A slot in the tile, and absolute values within the tile** | 14.6, measured | chosen |

Since no record depends on an earlier value, one question serves a first picture (S = 0), a frame, a slow client and the
slower pace of large views. Its answer is cached by tile and S for the length of a frame. JSON is another spelling of the
same sections. A slow client holds a stamp and a set of ids, never a queue. The page reads a streamed response and not a
WebSocket, because a browser's WebSocket has no backpressure.

**Order.** Views do not wait for dependencies, as the update stream does: those are transitive, so one lagging shard
would freeze the screen. They keep the highest version, with tombstones for 20 s. A shard that falls 10 s behind is
reloaded from a snapshot, so nothing that is applied can be older than a tombstone.

**A wrong guess: that edge tiles are few.** The first version (1e1ac36) shared only the tiles that lay wholly inside a
box, and encoded the rest for each officer. A local view is 10 km wide and a tile about 5, so most of it is edge. In a
profile, the views' thread took 0.18 of a core on each of three nodes: about 45% of it in applying commits, and a third in
edge tiles. Edge tiles now pick from the shared records, with a bit for each slot in place of a hash look-up, and commits
do their look-ups first so that the cache misses overlap. In three alternating runs, the cost of 200 officers on JSON
went from 2.3-2.6 cores to 1.1-1.6. The tracker got faster between the two commits, and the baseline was still falling
as the nodes warmed, so that gain is not this change's alone. A longer warm-up would settle it, and the target of one core.

**What fault runs found,** after all our own tests had passed:

- Snapshots of two shards are of different moments. A track that was handed over and then ended between them stayed in
  the sender's as "in transit", and came back at an old version: 4 seeds in 500. We had seen this hole and judged it too
  narrow to matter. The receiver's count of consumed letters now closes it.
- A track in transit for 5 s was dropped, so that a dead receiver could not leave it frozen on screens. After a restart
  of everything a live track can take that long, and reads lacked it: 3 seeds in some thousands. It now leaves the screens, but
  stays in reads.
- A node that was frozen for 70 s woke, saw that nobody had asked for its table in 30 s, and unloaded it under an open
  view, which then repeated versions. That timer now runs only while the process does.

## Frames every 50 ms

**The problem.** A report reached the update stream in about 100 ms at the 99th percentile, a local view in 340 and a whole coast in
1,110. The difference was all waiting for a frame. Five times the frames had to cost about the same.

In a profile at 150,000 a second with 200 officers, the views' thread had 733 samples: 338 applying commits, 305 making frames and 51
in a sweep of every track for those in transit. Frames allocated two objects for each changed track, and walked every track's object to
find them. Now each tile has a flat array of stamps, a section is one array of bytes with one of offsets, a viewer copies from it into one
buffer, tracks in transit have a set, and commits are applied once a frame and not as they come. The same profile then had 459, of which
264 were the cache misses of applying commits. Removing those needs the rows inside the hash table, and was not built.

**A wrong rule.** Frames should thin out on a node that is short of CPU. The first rule (b6c73e0) made the interval twelve times what a
frame took. But a frame's work grows with the time that it covers, so at 400,000 a second it ran to its limit on an idle machine: local
views had a p99 of 315 to 337 ms, no better than before. The interval now follows the time that the thread waited for a core, which is its
wall time less its CPU time.

| 400,000 a second, 200 officers, 20 quiet cores, three alternating runs | 0.4.0 | af52981 |
| --- | --- | --- |
| p99 of a local view, ms | 359, 347, 343 | 170, 166, 171 |
| p99 of a whole coast, ms | 1,119, 1,119, 1,111 | 377, 375, 381 |
| p99 of the update stream, ms | 145, 109, 110 | 120, 120, 125 |
| the views' threads, cores | 0.64, 0.59, 0.62 | 0.75, 0.74, 0.78 |
| a whole coast, MB/s | 0.87 | 2.6 |

So the officers cost a little more CPU, not less, and the local target of 150 ms is missed. Of its 170 ms, 120 are the stream's, where a
forwarded report pays two ticks of 50 ms. Frames every 25 ms might just reach it, and were not tried.

**The trade.** A whole coast at four frames a second takes three times the bytes, and the earlier aim of 1 MB/s is given up for the wait.
Large JSON views stay at one frame a second, as they take 15 times as much.

## Reads that give way

Eight clients with snapshots and playbacks took the p99 of observations from 0.07 to 0.86 s. Snapshots were written on the event loops that
take observations, and a playback of 20 MB was copied and encrypted there in one piece.

| option | why not |
| --- | --- |
| Threads of low priority | They hold history's lock, which the shard's thread needs, and every collection waits for them. Not tried. |
| A fixed share of a core | It slows an idle node's replies for nothing. Not tried. |
| **Rest for six times as long as the task waited for a core** | Chosen. It needs no signal from the workers, and costs nothing while there is room. |

With eight such clients at 150,000 a second on six cores, the p99 was 683, 263 and 305 ms in 0.4.0, and 114, 175 and 248 ms at af52981. They
got 33 to 41 playbacks in place of 70 to 172. The new runs refused 1.7, 0.06 and 0.45% and the old 3.3, 0 and 0%; we did not separate the cold
start from the reads. The copy for a snapshot and the joining of a playback's answers do not rest yet.

**The update stream must not give way.** For a while, a stream that was catching up rested in the same manner. But a reader that is held back on a busy node never gets within 3 s again,
and audits found promise 3 broken by it. Under a pause and rolling kills at a full storm, the p99 was 15.2 s with the throttle and 2.0 s without it (29cc4aa), in one run each.

[The whole brief](whole-brief.md) has later work on the frames' timing and their CPU.
