# A zone that was put by a node with a fast clock can later misjudge a ship, once

- State: open
- Kind: rules
- Found by: a review of the records
- Test: none, since it is known only from the design. In one model, a passage that spanned that time was still called

A worker passes over a zone's time if that is over 5 s ahead of its own, [so that a wrong clock blinds no rule](../zone-history.md). When that time arrives, it counts after all, and cuts each ship's way that spans it.
A crossing in the part that is cut off may then be misjudged. Putting the zone again avoids it.
