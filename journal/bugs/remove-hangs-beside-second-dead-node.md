# With two of six nodes dead, removing one of them waits for ever

- State: fixed
- Kind: stalls
- Found by: an independent test of the manual
- Test: `PlacementTest.aNodeIsRemovedThoughAnotherIsDead`

The other dead node still counted, so five copies were wanted where four nodes were up, and the leaving node kept its own for want of anywhere to go.

A log now goes down to the copies that can be had, but never below three. A leaving node that is up first waits for any node that has been away for less than `rebuild_after_s`. The log grows back to five once it can.
