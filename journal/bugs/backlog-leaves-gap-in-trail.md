# A confirmed backlog never reaches the trail if the cell moves, or the worker dies, just after it

- State: fixed
- Kind: data
- Found by: an independent test of the stream and the history
- Test: `LateReportsTest.aBacklogIsInTheTrailThoughItsTrackerIsReplacedAtOnce`, `LateReportsTest.aBacklogIsInTheTrailThoughItsCellMovesInTheSameStep`

**How it showed.** Ships that report every 6 or 10 s had no point for 30 s, for good, and `/v1/passages` missed them where a saved fix put them.

**The cause.** Late reports go into a trail that is only in the worker's memory. It was published at once only after about six fixes, and otherwise after a lull of 1.5 s, or later if the step's budget was short.

**The fix.** Points that fill a gap in a named or shown track's trail are published in the record that confirms their reports, whatever the budget. Whatever else waits is published before a cell is given up.
A takeover can still lose a small correction of points that are already there.

**What failed.** A new tracker has no trails, so at first every late plot seemed to fill a gap. A takeover as a storm began then refused reports in 4 more of 12 seeds. A plot now counts only after a point that this tracker has published.
Doing the same for a nameless piece of a backlog joined a neighbour's plots to a ship's trail, since the piece was judged on its first few plots. Such a piece [still waits](nameless-backlog-lost-in-takeover.md).
