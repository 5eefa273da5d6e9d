# When a silent track went to another shard, its trail could gain a point, or its last point could move

- State: fixed
- Kind: reads
- Found by: a comparison of trails while cells moved, and after a restore
- Test: `HistoryTest.aTrailDoesNotChangeWhenItsSilentTrackIsHandedOver`

The shard that takes a track over publishes its last update again, and history took that for a new point. If a late report had corrected or replaced the old
shard's point, the trail changed. That would also explain the one trail of 200 that had an extra last point after a restore, which is not proven.

The tracker now sets `FLAG_HANDED_OVER` on a row whose position the old shard has shown. History gives it no point, and counts the next one's 2 s from it.
A track that comes back keeps the point at which it left. Guessing such rows from their lack of reports would have dropped the only point of ships that are
first shown just after a handoff.

Two points can still be [under 2 s apart](trail-point-too-soon-at-handoff.md) there.
