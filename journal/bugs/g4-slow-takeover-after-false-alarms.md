# For a minute after false alarms, a frozen worker is replaced after up to 4 s and not half a second

- State: open
- Kind: stalls
- Found by: a review of the tests
- Test: `CalmLogTest.aFrozenLeaderIsReplacedAfterHalfASecondAlsoAfterFalseAlarms`

**How it shows.** Each time a node gives up on a leader that turns out to be alive, it doubles its patience, up to 4 s, for a minute. A leader that really freezes in that minute holds its shard up for as long.
The cluster simulation skips that minute before it checks takeovers.

**Why it is open.** The doubling keeps a starved cluster from holding elections without end, and we found no way to tell starvation from a freeze sooner. Keeping the patience for each peer
would spare the other nodes' shards, but not those of the node that stutters and then freezes. We did not build that.
