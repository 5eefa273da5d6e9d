# While a cluster grows from three copies to five, losing one site can stop a shard

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `CalmLogTest.aGrowingLogOutlastsTheLossOfAMemberAndANewcomerWhileAnotherIsSlow`

Each newcomer became a voter as soon as it had caught up. While the second copied, two of the four voters were in one site.
A log that grows now promotes none until all have caught up, which left [a moment with four voters](site-loss-between-two-promotions.md).

A first fix waited so in every move. A dead newcomer then kept a live one from replacing a member, and it was undone.
