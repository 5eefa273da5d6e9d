# As a link narrows, a reader can get accepted reports after 3 s

- State: open
- Kind: overload
- Found by: a review of the records
- Test: `NarrowLinkTest.soDoLinksThatNarrowToAQuarter`

See [narrow links](../narrow-links.md), and run `harbor-watch faults narrow-links`.

In a later run on six shared cores the case passed, but readers tied to a node had 4.3 to 5.2 s in their worst 10 s. The test narrows the links further, since the simulation is in time at 77%. Most of its late reports had no answer within 5 s, and were sent again with no deadline.

A leader now [keeps waiting for a follower that slips](../passing-queues.md#brought-back), which does not cure that. The latest real run, on a busy machine, had 3.4 s in its worst 10 s.

**Tried:** letting rows wait 0.9 s on full links, and not 1.7, and then also a queue of 300 ms for commits, and not 800. The test's p99 fell only from 5.6 to 5.4 s, so the time is not spent in the worker's queue. Both were left out.
