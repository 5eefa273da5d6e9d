# An archive on cheap storage

**The problem.** At 150,000 observations a second the default disk keeps about 40 minutes of them, and 30 hours of trails. Reading a backup took a new cluster. An inquiry comes days or months later.

## Where the pointer is

Only the last of these was built. The others were compared on paper.

| option | why not |
| --- | --- |
| A record in the shard's log | A reader with no cluster needs a catalogue in the store anyway, and the two can then disagree. A replica would drop its bytes on the word of a worker that may have been given another folder. |
| No pointer: list the objects | A day of one shard is two pages of listing, for every page of a read. A cached listing can lack what a replica has just dropped, and a lost object looks like no object. |
| **A chain of manifests in the store, each created only if its name is free** | Chosen. One short listing gives every shard's present state, and all that it refers to never changes, so it can be cached. |

So no record, checkpoint or question between nodes changed, and the archive works at level 1. The price is that the store must have a conditional create: a hard link, or `If-None-Match`. A worker tests that first.

What is archived is a set of ids, and not a position in the log. A shard that has lost records uses its segments' numbers again, a restore brings old minutes, and a clock that steps back writes a minute twice.
None of those needed a case of its own. A gap is where the worker has dropped beyond the time through which the archive was whole. Readers work it out in the same way, so it is reported before any manifest records it.

Expiry needs two clocks to agree: the date, and the time for which the shard has run. An expired pack that a hold touches is written again with only what is held. Keeping the whole pack was simpler, but a pack covers a sixth of the coast.

A second reader of the first version found six ways to lose a last copy, each after a fault of the store or the operator. A replica went on dropping by an old answer after the store had been wiped, and never looked at a pack itself.
A restarted node took an empty mount point, or a store without its manifests, for a new archive. One node's shorter retention deleted for good at its first takeover. And going back one manifest could lose what had just been dropped.
Now leave to drop lasts for a minute, is only for what is due, and needs the pack's head to be read again. The controller notes which archives were begun, and a change of retention stops expiry for a day.
A flipped bit inside a block is still found only by a read: checking whole packs would double the traffic.

## Who reads it

A replica could have fallen back by itself, inside `StoredMinutes` and `SegmentShelf`. But its two threads for officers' clicks would then wait for the store, a question between nodes has 2 s, and a failure arrives without its reason.
So the node that has the client reads the store, and a search sees the archive as more shards, from which tracks were handed over.

`ArchiveTest` gives two nodes the same commits, lets one drop nearly all, and compares every kind of read. It found one difference that mattered. Playback interpolates when a track left a box only between two points of one shard,
so at the seam a track stayed up to 20 s too long. The archive now reads one minute past the seam. What a playback says of the time before its span, for a track that was not in the box then, still differs, as it does across any handoff.

## The layout

A replica's lanes are hashed by track, which suits writing. The upload cuts each segment into blocks by place, and encodes them with the same encoder. Trails go by cell and then by track, and an hour's packs are merged,
so that a ship's hour is a few reads, and not sixty. Each pack has indexes by track, identity and tile of 3 km, and each day an index of its packs by the same keys.
A segment now ends after three minutes, and not five, since only a finished one is uploaded.

The S3 client is `aws-lightweight-client-java`: 88 KB, with no dependencies and no search for credentials. Parquet brings 11 MB of jars, for the command line alone.

## The incident

The bundle is made from the public reads, so it works without an archive. To play it, a command could have served the console from the bundle, but a lawyer's laptop has no Java 25. So the bundle has a page of its own,
built from the console's `Recording`, with no chart.

## Not done: a backup as a manifest

Restoring old backups needs nearly all of today's code, and the `backup` command of 0.10.0 must go on working against these nodes, which needs the rest. A backup also holds the open segment and minutes, which the archive has not.
So it would have added a third path and deleted little.

## A run with failures

Three nodes and SeaweedFS, under 10,000 observations a second. One node was killed a second after the turn of a minute, when uploads begin, and started again. The store was then killed for 75 s. The alert was raised, and became inactive afterwards.
With the cluster stopped, `export --archive` gave the same 1,301,114 lines as `export` had, byte for byte. No replica had yet dropped anything in that run.

In a second run, three nodes with `history_gib: 1` were given 1.3 GB of observations as a restore, while their folder could not be used. They dropped nothing. The folder was mended, and one node was killed amid the uploads.
Once the other two had dropped the first three minutes, two exports of that time had the same checksums as before, through the cluster and with none.
