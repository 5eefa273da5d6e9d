# The tests of faults on real processes excuse lateness and refusals, so CI can miss a slower takeover

- State: open
- Kind: tests
- Found by: a review of the records
- Test: `FaultSuiteTest.aRunThatWasLateOrRefusedReportsDoesNotPass`

`FaultSuiteTest` allows `TOO_SLOW` and `TOO_MANY_REFUSED`, since on a shared machine it cannot tell the product's lateness from the machine's. It still does.
So nothing noticed that the storm had become five times slower since 0.6.0, nor that standbys had begun to apply every row.

It was once marked fixed for what follows, which covers only a part. `StormBudgetsTest` and `RequestBudgetsTest` hold the path to budgets that a busy machine cannot break. A simulated storm gives counts that are the same in every run. On real sockets
and disks, the best of many requests is taken, since noise only adds to it. [The journal](../yardstick.md) has the planted regressions that they caught.

They do not see contention between threads, a change to the JVM's options, or a wait that only some requests meet. Only `testing/benchmarks/yardstick` does.
