# The tests on real processes excuse lateness and refusals, so CI would miss a slower gateway or disk path

- State: open
- Kind: tests
- Found by: a review of the records
- Test: `FaultSuiteTest.aRunThatWasLateDoesNotPass`

`FaultSuiteTest` allows `TOO_SLOW` and `TOO_MANY_REFUSED`, since on a shared machine it cannot tell the product's lateness from the machine's.

Other tests see lateness with no wall clock. `PassingQueueTest`, `ShortfallsUnderLoadTest` and the cluster simulations hold queues and timers to their bounds, and `BriefsCostTest` [bounds the tracker's cost](ci-cannot-see-a-dearer-tracker.md).
None of them has sockets, HTTP or files. Counting instructions would not do there, since the work depends on how threads happen to batch it.
