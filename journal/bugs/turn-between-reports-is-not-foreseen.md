# `collision` cannot foresee a turn that a ship begins after its last report

- State: unavoidable
- Kind: rules
- Manual: zones.md
- Found by: a measurement on recorded traffic
- Test: `EvidenceTest.aShipThatTurnsBetweenTwoReportsIsWarnedOfAtTheNext`

Until its next report, it has sent the very same as a ship that holds its course and passes clear. To call the one is to call every ship that passes another.

With reports a minute apart, `zones.FalseCalls` misses 34 of 100 planted collisions with manoeuvring ships, and has 11 false alerts an hour. Following a turn seen in a single stretch gave 31 and 13, and [wider limits](../zones.md#pairs) make the same trade. On a recording straight from receivers it misses 1.
