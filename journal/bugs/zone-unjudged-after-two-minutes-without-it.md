# If none of a shard's living replicas can get a confirmed zone for two minutes, it judges without it

- State: fixed
- Kind: rules
- Found by: a review of the code
- Test: `RuleAlertsTest.aWorkerThatLacksAConfirmedZoneForMinutesJudgesByItWhenItComes`

[The wait](confirmed-zone-goes-unjudged.md) holds back the alerts of all zones, and the pledged rules may be lost with the controller's state, so it must end.

It still does, but each way that is judged meanwhile is also kept in rows on the shard (`Arrears`). When the rules come, those that are new judge it, whether or not its
track has ended or its worker changed. What remains is [other rules](late-rules-miss-pairs-and-lists.md).
