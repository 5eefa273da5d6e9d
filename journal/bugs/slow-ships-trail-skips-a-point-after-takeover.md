# After a takeover and a handoff, the trail of a ship at rest could have a gap of up to 23 s

- State: fixed
- Kind: reads
- Found by: an independent test of the replicas
- Test: `EdgesTest.aSlowShipsTrailIsLeftToHistoryAfterAHandoff`

Two of 266,599 steps of trails were too long. A ship at rest had a point where her cell moved, and the next 23 s later, though 20 s is the most.

**The cause.** The tracker [marks the row](trail-skips-point-at-handoff.md) at which a trail's next point is due after a handoff. After a takeover its count is out of step with history's.
The mark can then fall under 2 s after the old shard's last point. Reads leave it out, and history counts 20 s from it.

**How we knew.** Twelve moves of a cell with no fault gave no long step. Four moves, each some seconds after a takeover, gave 128 steps of 21 s.

**The fix.** Only a track faster than 3 m/s is marked. A slower one gets its next point 2 s after the handoff, which is sooner than it needs one.
Changing history's rule would have been plainer, but 0.14.0's replicas must make the same minute from the same records.

The other long step was an aircraft's 7 s. She had no rows for two of those seconds, and two intervals of just under 2 s at the seam would explain the rest. That was not reproduced.
