# A sender within an equal share is refused beside another's flood

- State: fixed
- Kind: overload
- Found by: the project's own floods, and a review of its records
- Test: `OverloadTest.aSenderWithinItsShareLosesNothingBesideAFloodOrCostlyRows`, `…BesideAnothersFlush`, `…BesideAFloodUnderItsSensorsName`, `RefusingTest.aSenderWithinAnEqualShareIsNotRefusedForMemory`, `SenderQueuesTest.aSenderOfManySmallBodiesKeepsItsShareOfALoopThatIsBehind`

A sender that needed 40% of the worker lost 4,400 to 8,000 rows in the first 5 s of a flood of ships. There were several causes.

- `Demand` scaled every flow by the change in all senders' sum, so a flood's start inflated the others. It also laid a sensor's name to whoever sent it last. Each sender is now measured alone.
- Shares were of what the worker served at the moment, which a flood's births and tracks lower. They now hold through a strain, and fall only if those who are served first fall behind too.
- The sender with most live rows was never spared, though a flush or a few rows of new ships cost more. Senders are now ranked by work: rows, stale rows, births and tracks.
- Before a strain, turns were counted in rows, and gave births 85% of the time. Modest senders now go first then too, with nothing refused.
- The gateway refused above half an equal share of a loop, or an eighth of its memory. Both are now an equal share.

The test of a flush also passes on 0.6.0, so that part was found only by reading. The first two changes alone left the modest sender waiting up to 4 s as a flood began. With all it waited at most 1.7 s, and lost nothing in 32 seeded runs.

A sender that has not been measured yet is not thinned, for a quarter of a second. A flood gets only what the spared leave of a step, and at least a quarter.
A backlogged worker with many births reads its tracks once a second, as a strained one does. Shares fade in a minute of calm, so a neighbour that holds many tracks for long still lowers them.
