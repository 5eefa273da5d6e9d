# Where a track changes shard or falls silent, its trail can have two points under 2 s apart

- State: open
- Kind: reads
- Found by: an independent record of what clients received
- Test: `HistoryTest.aMovingTracksPointsAreTwoSecondsApartAlsoWhereItChangesShard`

A shard's last position of a track is always a point, due or not, since the shard cannot know whether another will follow. And if a report is applied in the
step in which the track arrives, that row is not [marked](b8-trail-changes-when-cell-moves.md), so it is a point at once. Every such point is a true position, and all reads agree on it.

Three fixes were thought through, and none was built. Dropping the point at the handoff would change the trail of a silent track again. Thinning at the seam on
each read would give another trail after a restore, which moves the seams. Dropping the point before it would stretch the 20 s, and make live trails flicker.
