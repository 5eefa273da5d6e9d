# The hold of distress stayed where the call began, so the rest of the casualty's way expired

- State: fixed
- Kind: data
- Found by: an independent test of the archive
- Test: `HoldsTest.allOfACasualtysWayIsHeldThoughNobodyLookedMeanwhile`

After retention, 39 of an aircraft's 139 reports of distress were left. The hold was made anew at each review from the alert's place and the time of its raising. So it also missed a late call's own time, and shrank under a slow clock.

`DistressHolds` now reads the casualty's trail, and `HoldPlan` only grows holds: one up to about 100 km across, then another. An alert keeps the time of a late call, which counts up to seven days back.
Sampling the live picture would be cheaper, but misses what passes while no node reviews. It costs up to 100 reads of trails each ten seconds.
