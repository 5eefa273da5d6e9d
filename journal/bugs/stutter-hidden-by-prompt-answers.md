# Work leaves a far node that stutters later than it should

- State: fixed
- Kind: stalls
- Found by: the cluster simulation, after a change to the tracker had shifted its timing
- Test: `SlowNodeTest.workLeavesANodeThatStuttersTooBrieflyForAnElection`

A leader counted a follower's stalls by the mean of its answers between two reviews. The prompt answers that followed a stall could bring that mean under the limit.
One of two leaders then counted one stall in three, and the handover came a stutter later. A stall is now counted by the slowest answer.
