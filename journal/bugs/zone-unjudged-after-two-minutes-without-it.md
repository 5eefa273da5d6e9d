# If none of a shard's living replicas can get a confirmed zone for two minutes, it judges without it

- State: open
- Kind: rules
- Found by: a review of the code
- Test: `RuleAlertsTest.aWorkerThatLacksAConfirmedZoneForMinutesJudgesByItWhenItComes`

[The wait](confirmed-zone-goes-unjudged.md) holds back the alerts of all zones, and the pledged rules may be lost with the controller's state, so it must end. A worker now [moves to a node that has the zone](slow-node-keeps-workers-without-zones.md), which leaves the shards that have no such replica.

A cure would judge by the older rules at once, and keep the ways for the new ones alone. That was designed and not built: it needs a second way for each track, and would still miss pairs, redrawn zones and tracks that end meanwhile.
