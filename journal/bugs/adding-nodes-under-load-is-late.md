# Adding nodes to a cluster that is short of CPU can delay reports by over 3 s

- State: fixed
- Kind: overload
- Found by: a study of the limits
- Test: `BalancerTest.coldNewcomersToAnOverloadedClusterAreNeverGivenMoreThanTheyCarry`

Adding three nodes to three overloaded ones took p99 to 3.7 s. New nodes were given as much water as warm ones carry, and loaded workers while they lagged.
They now get work as they show that they keep up (`ProbationTest`), and copies are not moved from under loaded workers to even them out (`PlacementTest`).
The worst 10 s of such a growth had a p99 of 2.4, 2.2 and 1.7 s. [The journal](../cold-nodes.md) has the trace.
