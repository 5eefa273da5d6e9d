# If none of a shard's living replicas can get a redrawn zone or a rule about pairs or silence for two minutes, it judges without it

- State: open
- Kind: rules
- Found by: a review of the fix for late zones
- Test: `RuleAlertsTest.soItDoesByARedrawnZone`

[The kept ways](zone-unjudged-after-two-minutes-without-it.md) are judged one at a time, and only by the zones' rules that the shard has noted as new. There is room for 100,000
tracks. A ship that has meanwhile gone to another shard within the zone is called by both.

[Late lists are now judged](late-list-misses-ended-ship.md), but only if the worker is still the one that lacked them. The ways do not say what was raised on them, so judging them by all lists, or by a redrawn
zone, would call ships twice.
