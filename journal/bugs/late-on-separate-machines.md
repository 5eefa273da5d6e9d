# In a simulation of overloaded machines that differ sixfold in speed, accepted reports take over 3 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `SiteLossTest.machinesOfUnequalSpeedPublishInTime`

Twelve nodes of an earlier release had a p99 of 2.8 to 3.8 s in a storm. That was never traced, and [real machines no longer show it](../twelve-machines.md#the-briefs-storm-on-separate-machines).
On twelve and on three, 30 ms apart and through a site's power cut, the worst 10 s of three storms had a p99 of 1.2 to 1.6 s. The audit's storm had 1.3 s over its whole run.

The test still fails. It is a model of a guess: those machines differed in speed. In it, commits take 1.6 to 2 s, of which admission counts at most 0.5 s.
Taking all of a lasting commit time off the wait was tried. Six seeds then refused a fifth, and still had a p99 of 3.0 to 4.6 s, so it was undone.
