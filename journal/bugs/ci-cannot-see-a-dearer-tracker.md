# CI did not notice that the tracker had become too dear for the brief's load

- State: fixed
- Kind: tests
- Found by: a review of the records
- Test: `BriefsCostTest.theTrackerIsNoDearerThanTheBriefsNodesCanBear`

`faults whole-brief` [failed from 0.10.0 on](../passing-queues.md), and CI stayed green. Its real processes may be late, and its models of a queue have fixed costs.

The test counts the bytecode instructions that the trackers run for a twentieth of the brief. The count was the same in a run that took four times as long. It leaves out the JDK's own code.

| millions of instructions | 0.9.0 | 0.12.0 | 0.13.0 | the bound |
| --- | --- | --- | --- | --- |
| Finding the coast, 10 s | 4,048 | 8,166 | 8,170 | 9,000 |
| The next 40 s | 5,899 | 7,603 | 8,045 | 8,850 |
| The flush, 10 s | 3,927 | 4,606 | 4,725 | 5,200 |

So a bound a tenth over 0.9.0 would have failed 0.12.0 in all three. [Lateness with other causes](ci-cannot-see-lateness.md) can still pass.
