# After a mistaken `identify` is put right, the distress alert stays on the wrong boat

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressSignalsTest.anAlertLeavesABoatThatASupervisorTookForItsCaller`

Nothing let go of a track. An alert now leaves one that had its identity only from a supervisor and never signalled itself, and forgets the position that it took from there.
