# While a cluster grew from three copies to five, losing one site stopped a shard

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `CalmLogTest.aGrowingLogOutlastsTheLossOfAMemberAndANewcomerWhileAnotherIsSlow`

Each newcomer became a voter as soon as it had caught up. While the second copied, two of the four voters were in one site.
None is now promoted until all have caught up. [A moment with four voters](site-loss-between-two-promotions.md) remains.
