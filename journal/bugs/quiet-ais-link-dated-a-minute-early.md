# The first fix for backlogs could date a quiet AIS link a minute early for good

- State: fixed
- Kind: picture
- Found by: an independent test of the fixes
- Test: `BacklogTest.oneFastClockAmongTheFirstReportsMakesNoBacklog`, `aBacklogThatWasCutShortDoesNotMakeLiveReportsOld`

No release had it. One fast clock, or a backlog that was cut short, gave a wrong minute. Each later report was a burst of its own, whose ship's run
repeated that guess and reset the guard against it.

Each burst must now show a delay anew, and only a fix that came live can vouch for the next. Seconds that run fast count only from one ship that is
heard twice, or from eight reports. While a link drains, a ship's run can move it on past a stretch that was dropped.
