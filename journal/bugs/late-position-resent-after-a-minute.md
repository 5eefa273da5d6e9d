# A late position that is sent again over a minute later is stored again, under the same `seq`

- State: open
- Kind: data
- Found by: a developer
- Test: `WrongClockTest.aLatePositionThatIsResentMinutesLaterIsStoredOnce`

A worker remembers ids for 60 s, and a late position may be a day old. A reader can drop the repeat by its id.

The last known positions cannot stand in for ids: they hold only each craft's newest, and not its sensor. A fix needs a day of late ids in each shard, which move with their cells.
