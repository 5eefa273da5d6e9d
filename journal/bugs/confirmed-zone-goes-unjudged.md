# After a takeover, ships cross a confirmed zone's line and raise no alert

- State: fixed
- Kind: rules
- Found by: an independent test of disks and takeovers
- Test: `RuleAlertsTest.aWorkerThatLacksAConfirmedZoneJudgesByItWhenItComes`

A worker waited 2 s for the rules that its shard had pledged, and then judged by older ones. It still takes reports after 2 s, but their updates [wait](crossing-lost-while-unconfirmed.md) until the rules have come.
Alerts of older zones are late for as long. The wait [ends after two minutes](zone-unjudged-after-two-minutes-without-it.md).
