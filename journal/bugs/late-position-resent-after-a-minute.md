# A late position that is sent again over a minute later is stored again, under the same `seq`

- State: fixed
- Kind: data
- Found by: a developer
- Test: `WrongClockTest.aLatePositionThatIsResentMinutesLaterIsStoredOnce`

A worker remembers ids for 60 s, and a late position may be a day old. The last known positions cannot stand in for ids: they hold only each craft's newest, and not its sensor.

A shard now keeps a day of late ids as rows that move with their cells (`LateIds`), up to the newest 100,000. That costs about 30 bytes of log for each, and one test of a bit for every other report.
