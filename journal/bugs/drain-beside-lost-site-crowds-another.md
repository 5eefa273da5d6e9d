# A node that is drained while its site is down sends its copies to another site, whose loss can then stop a shard

- State: fixed
- Kind: stalls
- Found by: `harbor-watch faults site-lost-amid-change`
- Test: `PlacementTest.aDrainWaitsForAMateThatIsAwayRatherThanPutMoreCopiesInAnotherSite`

The site was lost as the drain began, so the move to the node's mate was called off, and two of a shard's three copies ended in one site. That was put right only some seconds after the first site's return.
The second site was lost in those seconds, and no way of changing voters could have helped.

A drain now waits while a mate is down but not yet given up, if it would otherwise put more copies in one site. `remove` does not wait, since it is also for a site that is gone for good.
