# A shard that could not get a redrawn zone or a rule about pairs or silence judged without it, and nobody was told

- State: fixed
- Kind: rules
- Found by: a review of the fix for late zones
- Test: `RuleAlertsTest.andOneWarningNamesThePeriodSinceOtherRulesCannotCatchUp`

[The kept ways](zone-unjudged-after-two-minutes-without-it.md) are judged one at a time, by new zones and by [late lists](late-list-misses-ended-ship.md). They do not say what was raised on them,
so judging them by a redrawn zone would call ships twice. That is still so, and such an occurrence [still has no alert of its own](late-redrawn-zone-misses-ship.md).

A shard that has lacked confirmed rules for 10 s now raises one warning, which names the period and is active until they come. It has a cause of its own, `rules`,
which 0.13.0 could not read, so it needs level 4. As a `sensor` alert it would have had no sensor.
