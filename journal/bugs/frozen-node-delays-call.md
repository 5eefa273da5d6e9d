# A frozen node can delay a call without a position by 15 s

- State: fixed
- Kind: distress
- Found by: a reading of the code
- Test: `FeedTest.aFrozenNodeHoldsUpACallOnlyBriefly`

A feed posted calls to one node at a time, and gave each 15 s. It now also asks the next node after each second of silence, and takes the first answer.

With the first of three real nodes just frozen, a call was listed after 15.6 s in 0.9.0, and after 1.3 s now. If it had been frozen for 3 s, 0.9.0 was quick too.

Cost: while every node is slow, as beside a dead shard, a post of calls goes to several of them, and a call may be saved as several observations.
