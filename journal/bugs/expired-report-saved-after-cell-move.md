# An `expired` report can still be saved if the clocks step back, and its cell moves or over ten minutes pass, while an attempt is held up

- State: fixed
- Kind: data
- Found by: a developer
- Test: `WrongClockTest.whatHasExpiredStaysSoThoughAnAttemptIsHeldForElevenMinutes`, `WrongClockTest.whatHasExpiredStaysSoForItsCellsNextOwner`

[The refused deadlines](expired-report-saved-after-clock-step.md) stayed with their shard, which forgot those far ahead and all but the last twenty spans.
A copy now goes with each cell, and the closest two spans are joined when there are too many. Spans far ahead were forgotten for the sake of sensors that shared a hash bucket, so the first 512 sensors now have a slot each.
