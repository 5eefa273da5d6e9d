# A few boats in a hundred that call at a masked turbine stay hidden until they leave the mask, and a few cars from before a mask stay shown

- State: open
- Kind: picture
- Found by: variants of a test
- Test: `BoatsInMasksTest.notOneBoatInTwoHundredIsLostAtATurbine`, `BoatsInMasksTest.itEmptiesAltogether`

This is left of [mask-hides-boats-whose-tracks-break](mask-hides-boats-whose-tracks-break.md). A boat and a turbine give one plot, and only her way out tells that a new track is hers. If its first plots are far off, or its course is noisy, that is missed.
So is under one boat in a hundred that changes tracks with a car, 30 m from the road.

The other way round, the track of a car that was shown before the mask can turn at the road's end, and go on with a car that comes the other way. 0.14.0 did that too. Mostly one to three of twenty are left after ten minutes. A supervisor can end them.

Each rule that finds more boats [shows more cars](../radar-masks.md#what-failed).
