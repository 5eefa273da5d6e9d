# A report that was refused for good as `expired` was saved after the clocks stepped back

- State: fixed
- Kind: data
- Found by: an independent test of disks and clocks
- Test: `WrongClockTest.whatHasExpiredStaysSoWhenTimeStepsBack`

An attempt lay in a paused node while its resend expired and the clocks were corrected. Admission compared the deadline only with the present log time.

A shard now commits the deadlines that it has refused, each with the span of the refused reports' times (`Expiries`). One floor on deadlines would have refused good reports
for as long as the clock had been ahead. 

**What it costs.** One comparison for each new report, and a row of at most 640 bytes in each record with an expiry. The row [now moves with a cell](expired-report-saved-after-cell-move.md).
