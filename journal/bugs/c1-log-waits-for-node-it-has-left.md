# After a disk is lost during a move, a log can wait for a node that it has left

- State: fixed
- Kind: stalls
- Found by: the project's Raft simulation
- Test: `CalmLogTest.aBlankReplicaThatStartedAmidAMoveIsToldOfItsEnd`, `RaftSimulationTest.aBlankReplicaDoesNotWaitForNodesThatTheLogHasLeft`

**How it showed.** In 37 of 100,000 seeds a log never recovered, although all its members were up. They waited to hear from a node that had deleted its copy.

**The cause.** A blank replica names the nodes that it was told hold the log, and an unproven disk counts only once all those are heard. It was told once, at its start, so a move that ended afterwards left it naming the old ones for good.

**The fix.** A replica whose gate is shut is told each new placement (`Raft.onPlaced`). It then knows just what it would after a restart, so the gate's rules are unchanged. Seeds 1 to 12,000 now pass, where three of the first 9,000 failed. We did not run all 100,000 again.

Seed 200,728 later showed a second way. A disk that was lost without a reboot named the members in its mark, which were just as outdated. It now does so only while it has heard of no log that goes as far as the mark.

**What is left.** A log still waits for a node that is down and is in its present placement, when no majority is current. That node may hold what the others lack.
