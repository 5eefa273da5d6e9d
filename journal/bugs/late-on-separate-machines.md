# On separate machines, a storm can take accepted reports over 3 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `SiteLossTest.machinesOfUnequalSpeedPublishInTime`

Twelve nodes had a p99 of 2.8 to 3.8 s. It has not been traced. The audit's storm over delayed links should show it.

The test is a model of a guess: those machines differed in speed. No fix was tried.
