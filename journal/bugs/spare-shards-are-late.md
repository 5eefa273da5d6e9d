# With spare shards, an overload delays accepted reports by 4 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `RouterTest.soHasWhatWaitedLongForOneThatWasCatchingUp`

See [spare shards](../spare-shards.md). They are off by default.

The worst seconds were those in which cells moved. The test shows one likely cause: a report that queued at a cell's old owner is taken at any age by the new one, unless the old one was thinning.
Giving all such reports 2.6 s was tried. The router cannot tell a queue from a pause, so the cluster's simulation then refused reports with no overload, and it was undone.
