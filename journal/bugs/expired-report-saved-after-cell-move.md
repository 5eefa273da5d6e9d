# An `expired` report can still be saved if the clocks step back, and its cell moves or over ten minutes pass, while an attempt is held up

- State: open
- Kind: data
- Found by: a developer
- Test: `WrongClockTest.whatHasExpiredStaysSoThoughAnAttemptIsHeldForElevenMinutes`

[The refused deadlines](expired-report-saved-after-clock-step.md) stay with the shard that refused them, and are bounded. This comes from reading. They would have to travel in the cell's cargo.
