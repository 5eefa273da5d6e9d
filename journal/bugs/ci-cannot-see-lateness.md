# The tests on real processes excuse lateness and refusals

- State: open
- Kind: tests
- Found by: a review of the records
- Test: none yet

`FaultSuiteTest` allows `TOO_SLOW` and `TOO_MANY_REFUSED`.
