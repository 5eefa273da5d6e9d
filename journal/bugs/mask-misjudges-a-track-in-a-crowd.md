# One to five boats in a hundred that turn hard beside a masked road stay hidden until they leave the mask, and some cars from before a mask stay shown

- State: open
- Kind: picture
- Found by: variants of a test
- Test: `BoatsInMasksTest.notOneBoatInAThousandIsLostToACar`, `BoatsInMasksTest.itEmptiesAltogether`

This is left of [mask-hides-boats-whose-tracks-break](mask-hides-boats-whose-tracks-break.md). A boat that turns hard at 8 to 12 m/s, 30 m from a road, can leave her track to a car at 12 m/s. If the trails are noisy, neither track seems to have changed.
Replays lose 1 of 420 that run 50 m off the road, and 5 beside the edge of two shards. The last run on a real node lost 1 of 21, and 19 kept their ids.
A boat that is unseen for over five minutes is not looked for, nor is a fast one after a minute unless she has held her course or slowed.

The other way round, the track of a car that was shown before the mask can turn at the road's end, and go on with a car that comes the other way. 0.14.0 did that too. A few of twenty are left after ten minutes, and in one to four runs of a hundred half are. A supervisor can end them.

Each rule that finds more boats [shows more cars](../radar-masks.md#what-failed).
