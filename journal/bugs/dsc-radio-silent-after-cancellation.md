# One cancellation made a healthy DSC radio `silent`

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes
- Test: `SourceHealthTest.oneThatNamesAShipOnlyNowAndThenIsWellWithout`

It came with [the watch on a source's ships](source-with-no-ships-is-called-well.md), and was in no release. A cancellation, or a beacon's test, counted as a ship, and one was enough to be missed four minutes later.

Neither counts now, and ships are missed only after a run of 20 reports.
