# On separate machines, a storm can take accepted reports over 3 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `SiteLossTest.machinesOfUnequalSpeedPublishInTime`

Twelve nodes had a p99 of 2.8 to 3.8 s. It has not been traced. The audit's storm over delayed links should show it.

The test is a model of a guess: those machines differed in speed. In it, commits take 1.6 to 2 s, of which admission counts at most 0.5 s.
Taking all of a lasting commit time off the wait was tried. Six seeds then refused a fifth, and still had a p99 of 3.0 to 4.6 s, so it was undone.
