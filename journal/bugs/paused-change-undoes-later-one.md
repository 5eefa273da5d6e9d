# A change that lay in a paused node undid a later, confirmed one

- State: fixed
- Kind: data
- Found by: an independent test of requests under faults
- Test: `AlertsTest.aChangeThatMayHaveLainInAPausedNodeIsNotMade`

A supervisor got no answer to an `identify`, sent it to another node, and then corrected it. The first node woke and carried out the first attempt. Zones, notes, holds, sectors, names and settings name no version either.

A node that has stood still for over 2 s now answers 503 to every such change that it read before, or within 2 s after. The cost is a resend.
