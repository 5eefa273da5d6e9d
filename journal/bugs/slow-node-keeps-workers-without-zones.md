# A node that cannot get a confirmed zone keeps its workers, which judge without it after two minutes

- State: fixed
- Kind: rules
- Found by: a review of the code
- Test: `RulesLagTest.aNodeThatLacksRulesForLongStandsAsideUntilItHasThem`

Nothing that places workers asked whether a node had the rules. A node whose rules have lagged behind a living node's state for 30 s now says that it cannot serve, so it gives up its workers and is given none.
[That needs a replica which has them](zone-unjudged-after-two-minutes-without-it.md).
