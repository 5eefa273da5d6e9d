# The tests on real processes excused lateness and refusals, so CI would miss a slower gateway or disk path

- State: fixed
- Kind: tests
- Found by: a review of the records
- Test: `StormBudgetsTest`, `RequestBudgetsTest`

`FaultSuiteTest` allows `TOO_SLOW` and `TOO_MANY_REFUSED`, since on a shared machine it cannot tell the product's lateness from the machine's. It still does.
So nothing noticed that the storm had become five times slower since 0.6.0, nor that standbys had begun to apply every row.

CI now holds the path to budgets that a busy machine cannot break. A simulated storm gives counts that are the same in every run. On real sockets
and disks, the best of many requests is taken, since noise only adds to it. [The journal](../yardstick.md) has the planted regressions that they caught.

They do not see contention between threads, a change to the JVM's options, or a wait that only some requests meet. Only `testing/benchmarks/yardstick` does.
