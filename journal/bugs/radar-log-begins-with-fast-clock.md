# In a log, a radar's fast clock is corrected only from the second `RMC` on

- State: fixed
- Kind: feeds
- Found by: a review of the fix for fast radar clocks
- Test: `RadarTargetsTest.aFastClockIsCorrectedBeforeALogsSecondFix`, `RadarTargetsTest.aTargetBeforeALogsFirstFixHasItsDate`

After one `RMC`, a later target may truly be later, as in a log that states its date once. `LogOpening` now holds a log's first sentences back until its
second time, its end or 50,000 of them. A target just before the first `RMC` then gets its date too, and not the assumed one.
