# With two nodes up and one wrong clock, a timely report could be refused as `future`

- State: fixed
- Kind: stalls
- Found by: the cluster simulation
- Test: `ClusterClockTest.aReportThatOnlyTheSlowerOfTwoClocksFindsEarlyIsNotJudged`

With nothing to choose between two clocks, the cluster's time follows the slower, and a report was then refused on that guess. A heartbeat that was held up makes a right clock
look some seconds slow in the same way.

A worker's node now declines a batch with a report that only the slower clock finds early, as long as the choice is a guess or the clocks are within 5 s. The gateway sends it
again, and by then a third clock or the reports have decided, or its time has come. Otherwise the answer is 503.

Seed 3285 of the simulation had stopped showing it before this change, since other changes shift a seed's course. So the fix rests on the test of the clock, and no search of
thousands of seeds has been made since.

**Cost.** While two clocks disagree, such a batch waits.
