# Where a zone's history is kept

A rule judges a track's way between two reports, which may be minutes apart. If the zone changed in between, each part of the way must be judged by the zone as it was then.

0.13.0 noted each change on every shard, as its worker got it, in two tables. A worker that took over could not date the zones that it found, so
[a change in a takeover](bugs/zone-changes-as-its-worker-does.md) missed ships and called others.

## The choice

The node that takes a put now works out the history, by the cluster's clock, and stores it with the zone (`ZoneHistory`). Every worker gets the same, however late. The two tables are gone.

| option | why not |
| --- | --- |
| Date what a new worker finds by its first step | It hides every passage during the outage. |
| Rows of their own in the registry | One change writes one table, and 0.13.0 would read them as watch lists. |
| Only at level 4 | The old tables would have to stay for level 3. The history follows the rules' keys, where 0.13.0 passes over it. |

None of these was built. A zone that a node of 0.13.0 puts has no history, so until the upgrade is finalized each node dates it as it comes, in memory.

## Late reports

Two reports that were both sent after a put are judged by it, though their times are older. A new worker does not know when a track's last report came. It used to assume the latest possible moment,
and so called a ship that had passed just before the put, if her last report was under 30 s older. It now assumes that only if the second report is older than the put as well.

On three real nodes, 12 ships crossed a strip in a silence of 30 s. The strip was then moved, another put in its place, and a node killed. 0.13.0 called 5 ships for the new strip, and this design none. Both called all 12 for the old.

## What it costs

- A former shape stays in the zone's row, and counts toward the 48 MiB. Once three quarters of that are used, the oldest are [trimmed](bugs/former-shapes-fill-room-of-zones.md). A put that would not fit drops its own. The last shape is kept, and 16,000 edges of those before it.
- An identical put gives a redrawn zone a new `ETag` once its former shapes are 15 minutes old.
- A time that is over 5 s ahead of a worker's is passed over, so a wrong clock blinds no rule. If the zone is not put again, that time later cuts the ways that span it, once.
