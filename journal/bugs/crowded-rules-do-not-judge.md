# Over 10,000 rules on one track, 200 about pairs, or a million on a shard can still be put in some ways, and those beyond do not judge it

- State: open
- Kind: rules
- Found by: a review of the promises
- Test: `RuleAlertsTest.aRuleThatFindsNoRoomJudgesLater`

A put is [refused](crowded-rules-are-accepted.md) if it surely overfills a place. That leaves rules with schedules, those that take room only while a track does something, lists,
crowds that lie off each zone's middle, two puts at once, and a shard's total, which depends on the traffic. An alert then says that rules find no room.
They cannot be put off for long, since room comes only when the track leaves.
