# Under faults, a ship on a shard's edge under one radar can get a second track that is never merged

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `LoneRadarOnAnEdgeTest.everySecondTrackIsMerged`

With ghosts lost for half of the time, and a takeover about every 8 s, one of 3,000 seeds shows it. A zone can then raise two alerts for the ship.

In [the runs that were traced earlier](../lone-radar-on-an-edge.md), the recorded scans wrongly seemed to have seen both tracks three times. That is not the cause in the one that is left.
There the first track has a speed of 1 m/s for 5, and goes 33 s with no plot and no word of the second. By then they are 154 m apart, and by our reading `Blindness` forbids the merge, since it may be another ship.
A wider reach would let ids pass to neighbours after outages, which is worse. The first track is unconfirmed within 5 s of the ghosts' return.
