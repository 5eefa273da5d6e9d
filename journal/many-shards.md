# Readers in a cluster of many shards

**The problem.** Three things in the picture would stop a cluster of 200 nodes and 1,600 shards. All three were found by reading, and the cures are tested only on simulated nodes.

## Cursors

A shard's place took about 13 bytes, so from about 900 shards a cursor no longer fitted the 16 KiB of an address. Sequences skip ahead by the clock, which makes both a sequence and its distance from the index long.

| option | verdict |
| --- | --- |
| Allow longer addresses | A connection with no token could hold 96 KiB, and proxies have limits of their own. |
| Leave out the sequence, and read it from the log | A lost shard's log cannot be read. |
| A time in place of the places | A stream is not in order of time, and log time can go back. |
| **Differences from the shard before** | Chosen. 1,600 shards fit, even when their counts are a year's commits apart. |

What is left is mostly how far the shards' counts differ, so the 4,096 shards that track ids allow do not fit. Such a cluster's stream must be shared among readers with `shards` anyway.

## The merge

It looked at every shard's next commit for each one that it gave. It now looks at all once a round, and keeps them in a heap. A commit that must wait is put aside under the shard that it waits for.
A round still costs one look at each shard, and so does its cursor. This was not timed.

## Reads of a few tracks

A search, a correction or a look at one track read the whole world, so its node mirrored every shard for the next 30 s.

| option | verdict |
| --- | --- |
| Each shard answers with its rows | A second way to read, with its own rules for tracks on their way. A correction also needs the tombstone of a track that has just ended. |
| **Each shard says only which tracks it has, and the node reads those shards as usual** | Chosen. |

A shard that does not say is read too, which also serves beside 0.10.0. Every shard is still asked, twice, and copies its rows for that. Up to 64 shards the world is read as before, since a node's views mirror most of them anyway.
`/v1/tracks` without a box, and the OGC collection and its items, still mirror every shard.
