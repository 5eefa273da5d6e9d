# Where a track changes shard or falls silent, its trail could have two points under 2 s apart

- State: fixed
- Kind: reads
- Found by: an independent record of what clients received
- Test: `HistoryTest.aMovingTracksPointsAreTwoSecondsApartAlsoWhereItChangesShard`

The brief promises nothing of this, but the manual says "at most every 2 s". Under 0.8.0, 469 of 33,356 points in a run of the audit's scenes came sooner: 230 at a
handoff, 189 at a trail's end, and 50 elsewhere. A shard's last position of a track was always a point, and so was the next shard's first. Late reports can add close points too.

No minute can know what follows it, so reads now leave out a point that comes within 2 s of the last one that they kept. They do so in each stored chunk, and again
when chunks are joined. A restore keeps the chunks, so it gives the same trail. A trail is worked out from 10 s before its span, so the span does not change it.
Each chunk says which of its points are an earlier release's, and those stay. After a handoff, or a last position that is left out, the next point is due at once.

Fixing it as the minute is written was thought through again. It needs a change in the tracker, and would miss late reports at the turn of a minute.

**The cost.** A trail can end under 2 s before the track's newest position, which the same reply gives. A gap at a seam was up to 2 s longer, [until 0.10.0](trail-skips-point-at-handoff.md).
Playback of a box sees no point outside it. So where a track crosses the box's edge and a seam within the same 2 s, it can differ from the trail by a point.

After the fix, none of 20,594 points in a shorter run came too soon.
