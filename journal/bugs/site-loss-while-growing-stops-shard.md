# While a cluster grows from three copies to five, losing one site can stop a shard

- State: open
- Kind: stalls
- Found by: an independent test of the core
- Test: `CalmLogTest.aGrowingLogOutlastsTheLossOfAMemberAndANewcomerWhileAnotherIsSlow`

Each newcomer became a voter as soon as it had caught up. While the second copied, two of the four voters were in one site.
Promoting none until all had caught up mended that case, but for [a moment with four voters](site-loss-between-two-promotions.md). It was undone: a dead newcomer then kept a live one out, which `MoveTest.membersChangeOneAtATime` forbids. Waiting only for those that make progress has not been tried.
