# Two expired rows a second keep an idle worker strained, so it refuses another sender's new objects

- State: fixed
- Kind: overload
- Found by: an independent test of the core
- Test: `ShortOfTimeTest.rowsThatComeAfterTheirDeadlineKeepNoWorkerStrained`

A strain ends after a second with no refusal, and these counted as refusals. Thirty seconds after a flood, 74% of a new radar was refused. A row that had expired as it came no longer counts.
