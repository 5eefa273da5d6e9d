# History that costs little on every replica

**The problem.** Three replicas each see every update, about 1,100,000 a second in all at a storm's peak, on the thread that
also commits. History must be on all three, or a takeover would have to copy it. It must answer two questions that want
opposite orders: one track over hours, and one area over minutes.

| layout | why not |
| --- | --- |
| A key for each point | Over a million store writes a second. |
| A key for each track and minute | A trail is one scan, but ten minutes of the harbor mouth is 50,000 seeks. |
| Blocks by track id | Playback of a small area reads the whole coast, 8 MB a minute. |
| **Blocks of 128 neighbours a minute, and an empty index key for each track** | Chosen: playback reads only blocks whose box it touches, and a trail reads one block a minute. |

These were compared on paper; only the last was built. Every key starts with its quarter of an hour. That makes retention
one range deletion, at the price of one seek per quarter for a track that has to be searched for.

**Thinning is the real saving.** A harbor ship is updated several times a second, and a trail needs a point every 25 m.
Tessaly's past takes 0.5 GB an hour. The update itself is still copied each time, 88 bytes, so that history holds each
track's exact newest version. With a barrier in front, `GET /v1/tracks/{id}` then needs nothing from the live picture, and
has no gap while a track is between two shards.

**Nothing on the shard's thread is large.** Open minutes are a few flat arrays, so a checkpoint is a copy and the collector
has little to trace. A final minute is written over 10 s of log time. What is written follows from the minute alone, so a
checkpoint does not record how far the writing got: a restart writes it again.

**Cost.** In a profile at 400,000/s, history was 8% of the nodes' Java samples. A quarter of that was adding each update's
track to the set of those that had ever been live. A mark in the track's slot removed that, and looking all of a commit's
tracks up before touching any lets the cache misses overlap. It then measured 4 to 6.6% in three runs on a busy machine,
of which contributing sensors, counted on the worker's replica alone, are 1 to 2%. (Replicas now [skim](bytes-path.md#replicas-skim), in longer batches, and [only the worker does](summaries.md).) Sampling the shard's own table every 2 s
would be cheaper still, but loses the exact newest row, and was not built.

**Batches.** A shard's tables leave the processor's cache between two commits, and a track is updated several times a second.
Commits were therefore held back for up to 500 ms, and a reader or a checkpoint applied them first. In one pair of
profiles, each with about 2,990 samples in the tracker, history fell from 356 samples to 269, and the shard's track table from 220
to 138. That is about 0.1 cores of a cluster, which is less than whole runs differ by. We expected twice that; the held
rows are probably cold themselves by then. One id lookup for both tables was not built: all such lookups now take under 0.05 cores.

**What went wrong.** The disk budget first had each shard drop the node's oldest quarter "while over budget". The shard that
ran first brought the node under, so the others never dropped theirs, and a quiet shard reached further back than a busy
one. A test caught it; there is now one horizon a node. Sizes are counted as written and kept in the store, because the
store's own figure lags behind deletions and would have made the budget delete too much.

## Watching it expire

Three nodes ran for 79 minutes with `history_hours=1`, under 3,000 objects, and dropped two quarters of an hour. Playback of what
was kept was identical before and after, and that of what had gone was empty. Of 58 trails, none kept an expired point or lost a
kept one, and those of tracks that had ended earlier gave 404. Two gained one point at the new edge, from a track merged into them.

One node's stores fell from 35 to 31 MB at the second expiry, less than the quarter's 7 MB, since deleted files wait for a
compaction. Its files stayed between 130 and 140 for the last half hour, and its memory at 1.21 GB. Its checkpoints grew from 1.8
to 2.4 MB and then held; we did not find out why. The limit in bytes was not reached.

Two expiries cannot show a level, so we also drove one store with 120 quarters of incompressible data in history's layout, keeping
41. It levelled off at 1.2 to 1.4 times what was kept. Compacting the range after each deletion gave 1.0 to 1.1 times, for about
70% more writing, but must not run on the shard's thread, and was not built. The deletion has to be flushed apart from a minute's
data, as it is today: flushed together, the store reached 2.7 times.

## A read by id that went back

The read took the newest update from the open minutes, and went to the store only if there was none. But a busy shard takes 10 s to store a minute
and a quiet one does it at once, so for those seconds only the older update was in an open minute. Any update now only bounds how far back the
stores are searched. Retention had the same hole, since shards drop an era at different moments: each now says what it has dropped.

A shard also kept a set of the tracks that it had seen live, and a track that arrived hidden was not in it. Passing the set along with transfers
was one option. A flag in the row needs no state, and took the set and its look-ups away.

The simulation missed both because it had no history. With reads by id it finds the second within a few seeds. The first it did not find in 200
small seeds, because a shard with under 128 tracks stores a minute in one step. That planted bug runs with 400 objects.

**Ended tracks** have one more empty key for each identity and era. Names are not stored with them: a name is looked up to its identities first, so
a ship whose name the cluster has forgotten is found only by its identity. A seventh element in each point would have broken clients that read points as
numbers, so identities are given as spans beside them. For the ends of a playback, points made up at `from` and `to` would have reached exports, so the
real neighbours are given as `before` and `after`.

## What requests cost before 0.5.0

One run on three local nodes, on a 32-core Xeon virtual machine that had other work. Each connection asks again as soon as
it has its answer. Most of a small request's time is the wait for the next commit, 25 ms apart.

| request | connections | a second | median ms | p99 ms |
| --- | --- | --- | --- | --- |
| 1 observation | 1 | 42 | 25 | 26 |
| 1 observation | 1,000 | 17,400 | 64 | 83 |
| 10,000 observations, as JSON | 1 | 22 | 41 | 48 |
| an hour's trail | 1 | 35 | 25 | 148 |
| an hour's trail | 50 | 970 | 50 | 78 |
| playback of the harbor mouth, 10 minutes by 10 s | 1 | 10 | 102 | 136 |
| playback of 60,000 tracks, a minute by 10 s | 1 | 3 | 293 | 362 |

The first three rows are from `testing/benchmarks/run requests.Requests --data DIR`. For the others, stop the cluster, run
`testing/benchmarks/run history.FillHistory --data DIR --gigabytes 0.7 --shards 0,1,2,3,4,5`, start it, and add `--history`.

## Playback of a short span

Playback decoded the ten minutes before its span, to find where each track was. It now passes over the tracks that the last of those minutes places. On 40 minutes of Tessaly in two shards, a minute of the whole
coast took 1.1 and 1.2 s for 1.9 and 1.6, as medians of two pairs. Ten minutes of the harbor mouth stayed at about 0.2 s. The tracks in the answers were the same. An emergency that ended over a minute before the span is no longer listed for such a track.
