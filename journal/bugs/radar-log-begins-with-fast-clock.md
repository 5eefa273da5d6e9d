# In a log, a radar's fast clock is corrected only from the second `RMC` on

- State: open
- Kind: feeds
- Found by: a review of the fix for fast radar clocks
- Test: `RadarTargetsTest.aFastClockIsCorrectedBeforeALogsSecondFix`

After one `RMC`, a later target may truly be later, as in a log that states its date once. Assuming a period would misdate all of such a log. A fix must
hold targets back until the next `RMC` or the end of the file.
