# One late backlog made a cluster adopt the wrong clocks that it had been riding out

- State: fixed
- Kind: stalls
- Found by: an independent test of the core
- Test: `ClusterClockTest.aBacklogDoesNotEndTheRidingOutOfWrongClocks`

Reports that were 40 s old suited neither the clocks nor elapsed time, and the clocks then won. The right time was forgotten, so all timely reports were refused.
A node that doubts the clocks now keeps its time until the reports suit them, or they agree with it again.
