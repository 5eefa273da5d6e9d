# A worker that cannot get a confirmed zone for two minutes judges without it

- State: open
- Kind: rules
- Found by: a review of the code
- Test: `RuleAlertsTest.aWorkerThatLacksAConfirmedZoneForMinutesJudgesByItWhenItComes`

[The wait](confirmed-zone-goes-unjudged.md) holds back the alerts of all zones, and the pledged rules may be lost with the controller's state, so it must end. A cure would judge by the older rules at once, and keep the ways for the new ones alone.
