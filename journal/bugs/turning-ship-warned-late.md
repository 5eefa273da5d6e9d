# `collision` warns late or never of a ship that is turning

- State: open
- Kind: rules
- Found by: a measurement on recorded traffic
- Test: `EvidenceTest.aShipInASteadyTurnIsWarnedOfWhatLiesOnItsCircle`

It looks ahead along straight lines. With reports a minute apart it missed 34 of 100 planted collisions with manoeuvring ships, and raised 11 false alerts an hour; [wider limits](../zones.md#pairs) traded one for the other.
Following the rate of turn has not been tried, and must be measured with `zones.FalseCalls`, since ships in a harbor turn to avoid each other.
One `spoof` that [ended early](../rivals-by-pair.md) in 450 has not been traced either.
