# Rarely, a report gets no definite answer within 3 s while one node's links are blocked

- State: fixed
- Kind: stalls
- Found by: the cluster simulation
- Test: `CalmLogTest.aBlankReplicaThatStartedAmidAMoveIsToldOfItsEnd`, `ClusterSimulationTest.answersInTimeBesideABlockedLink`

**The cause.** We replayed seed 3458 on 0.6.0 with a trace. The blocked link had no part in it: shard 2 had been without a leader for over 10 s, and that check is merely the first to ask for answers.
A disk had been lost during a move from node 1 to node 2, and all three members waited to hear from node 1, which had deleted its copy. That is [a log that waits for a node that it has left](c1-log-waits-for-node-it-has-left.md).

**The fix** is that bug's: a replica behind its gate is told each new placement. The cluster simulation did not pass that on, so it could still show what the product no longer did. It now does.
