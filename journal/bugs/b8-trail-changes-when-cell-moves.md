# When a track goes to another shard, its trail can gain a point under 2 s from another, or its last point can move

- State: open
- Kind: reads
- Found by: a comparison of trails while cells moved, and after a restore
- Test: `HistoryTest.aTrailDoesNotChangeWhenItsSilentTrackIsHandedOver`

The shard that takes a track over publishes its last update again, and history takes that for a new point. Mostly the old shard has the same point.
If a late report had corrected or replaced it, the trail changes by that one point, within about 2 s of the last report. That would also explain the one
trail of 200 that had an extra last point after a restore, which is not proven. The new shard also does not know when the last point was due. In a recorded
run with 146 moves of cells in three minutes, about half of all trails had two points under 2 s apart, counting the newest.

The fix is to give no point to an update that only hands a track over. A record does not say which those are. Guessing it from an update without
reports would also drop the only point of some ships that are shown just after a handoff, which is worse. The record needs a mark for it, and the handoff must carry the last point.
