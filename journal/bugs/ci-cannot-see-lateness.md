# The tests on real processes excuse lateness and refusals

- State: open
- Kind: tests
- Found by: a review of the records
- Test: `FaultSuiteTest.aRunThatWasLateDoesNotPass`

`FaultSuiteTest` allows `TOO_SLOW` and `TOO_MANY_REFUSED`.

On a shared machine it cannot tell the product's lateness from the machine's. `PassingQueueTest` now holds the whole brief's two queues to their bounds under simulated time, and fails on the earlier admission. `ShortfallsUnderLoadTest` does the same for a handover and a stall. Their costs are fixed, so they would not see a dearer tracker.
