# A site that is lost just as a moving shard has four voters, two of them there, stops that shard until it returns

- State: open
- Kind: stalls
- Found by: a developer
- Test: `CalmLogTest.aGrowingLogOutlastsThatLossBetweenItsPromotions`

Voters change one at a time, so a log passes through an even number, as a rule for one commit. No order helps: any four of 2+2+1 nodes have two in
one site. [Waiting for all newcomers](site-loss-while-growing-stops-shard.md) shortened the gap from minutes to that commit. Only joint consensus would close it, and the
vote gate's counts of witnesses would have to learn it too.

**Tried:** going from three voters to five in one entry, with elections and commits needing both majorities until it is committed. The bug's case then passed, but 3 of 400 seeds of `RaftSimulationTest` broke,
on `LEADER_COMPLETENESS`, `MAJORITY_SUFFICES` and `RECOVERS`. They were not traced, and the simulation's own rules may need to learn of joint majorities. It also left the gate and replacements as they are, so it was undone.
