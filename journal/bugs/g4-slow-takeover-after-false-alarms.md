# For a minute after false alarms, a frozen worker is replaced after up to 4 s and not half a second

- State: fixed
- Kind: stalls
- Found by: a review of the tests
- Test: `CalmLogTest.aFrozenLeaderIsReplacedAfterHalfASecondAlsoAfterFalseAlarms`

**How it showed.** Each time a node gave up on a leader that turned out to be alive, it doubled its patience with all nodes, up to 4 s, for a minute. A leader that really froze in that minute held its shard up for as long,
which broke the promised 3 s. The cluster simulation skipped that minute before it checked takeovers.

**The cause.** The doubling is there to keep a starved cluster from holding elections without end, and one node that stutters was taken for such a cluster. But a takeover from that node is right, and the controller already keeps workers off it.

**The fix.** Patience grows only when a false alarm is about another node than the one before, as it is when all are starved. It stops at 2 s, which leaves a takeover within the promise
(`CalmLogTest.aFrozenLeaderIsReplacedInTimeThoughEveryLeaderBeforeItStuttered`). The simulation skips nothing.

Patience for each peer would not have done: the node that stutters is the likeliest to freeze.

**What it costs.** A starved cluster holds a few more elections before it calms down, and one whose nodes keep stalling for over 2 s holds one at each stall.
