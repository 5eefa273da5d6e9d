# With spare shards, an overload delays accepted reports by 4 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: none that fails. A fix has yet to be shown on real processes, and passes `RouterTest.soHasWhatWaitedLongForOneThatWasCatchingUp`

See [spare shards](../spare-shards.md). They are off by default.

The worst seconds were those in which cells moved. A report that queued at a cell's old owner was taken at any age by the new one, unless the old one was thinning. A trace of `faults whole-brief` showed such rows waiting 3.4 s.
Giving all of them 2.6 s failed, since the simulation then refused reports after mere pauses. The router now does so only if the old owner answered other requests throughout the wait.

Only the test confirms this. The overload with spare shards was not run again.
