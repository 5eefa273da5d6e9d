# At the national load, a new cluster delays accepted reports by over 3 s in its first seconds

- State: fixed
- Kind: overload
- Found by: a review of the records
- Test: `PassingQueueTest.itsWaitsLeaveTimeForASlowWayToTheScreens`

It was first seen with [spare shards](../spare-shards.md), which have since been deleted.

The worst seconds were those in which cells moved. A report that queued at a cell's old owner was taken at any age by the new one, unless the old one was thinning. A trace of `faults whole-brief` showed such rows waiting 3.4 s.
Giving all of them 2.6 s failed, since the simulation then refused reports after mere pauses. Every worker now [counts from the socket](../one-deadline.md), wherever the row has waited.

One run at 2,000,000 a second on a quiet machine then had a p99 of 3.1 s in its first 10 s, where it had 4.1, and 1.5 to 2.1 s afterwards. The national benchmark, with no spares, had 3.4 s in its first 10 s, and 3.9 s to screens.
The test shows the likely cause: a new coast's rows may wait 2.6 s for their worker, however long they then take to a screen.

**Tried:** taking lasting slow delivery off a new coast's wait. The test then passed. Three new nodes on five cores, at 200,000 a second, had 3.1 and 2.8 s in their worst 10 s, against 3.8 and 2.8 s in turn without it.
But they refused 59 and 45% of their first 15 s, against 43 and 20%. That could fail `faults whole-brief`, which was not run, so it was left out.

**Mended** by [one deadline](../one-deadline.md), which always leaves time for the way to the screens. Only the model shows it: no real cluster with spare shards has been run since.
