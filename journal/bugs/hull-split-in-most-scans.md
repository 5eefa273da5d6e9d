# A long hull that about four scans in five split is live twice

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `BrokenWorldsTest.aHullThatFourScansInFiveSplitIsLiveOnce`

Two boats in line that now and then give one plot have [the same reports](f3-long-doubles-by-cause.md#what-no-tracker-can-decide), so both tracks are live.
One live and one unconfirmed would hide nothing, as for [a hull that every scan splits](hull-split-in-every-scan.md). That has not been tried.
