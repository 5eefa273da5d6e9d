# With a lifeboat 30 m from a silent casualty, one or two alarms in a hundred still end up away from her

- State: open
- Kind: distress
- Found by: variants of a test
- Test: `UnseenCasualtyTest.thatHoldsInEachOfTwoHundredRunsWithTheLifeboatCloserStill`

This is left of [alarm-follows-close-lifeboat-under-way](alarm-follows-close-lifeboat-under-way.md). A second place is marked when the chance that she has sunk there is above 1 in 200, and noise sometimes puts it lower.
Marking every split would give a second alert for each hull whose echo splits. [The counts](../two-places-for-a-casualty.md) are for plots good to 10 m.

What the scans have shown of a split is not saved. After a takeover it is weighed again from then on, and one that ends in the takeover marks nothing. A boat that comes out of a long gap far into another shard does not get the alarm either.
