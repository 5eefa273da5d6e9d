# Deleting a zone whose alerts have notes hangs the shard, and a restart then crashes every node in a loop

- State: fixed
- Kind: stalls
- Found by: an independent test of the stated limits
- Test: `RuleAlertsTest.heavyAlertsThatAllChangeAtOnceAreSavedInBoundedRecords`

An alert is written whole, so ending 19,600 with a long note each made a record of 39 MB. So did moving their zone, ending or renumbering their tracks, going stale, and moving their cell.

- A change that the next worker would make again is made at once, but saved 2 MiB at a time (`Cases.touchLazily`). An active alert that comes without its hold gets one, and is judged again.
- Rows that only follow their tracks are written 4 MiB at a time, and `Tables.followOn` finishes that after a takeover.
- An officer's action that finds the record full is asked again by its gateway.
- A move of cells is sliced by its tracks' rows too.

Putting off the work itself would have needed a queue for each kind of change. The cost is that many alerts end over a second or two, and that a repair admits no report until its alerts are saved.
The first version released a row without committing its new anchor, which the cluster simulation caught. Three real nodes that 0.12.0 had left in the loop started on this build, and closed all 19,600 alerts with their notes.
[Handoffs](handoff-of-heavy-alerts-has-no-bound.md) have a bound of their own.
