# Under faults, a ship on a shard's edge under one radar can get a second track that is never merged

- State: open
- Kind: picture
- Found by: a review of the journal
- Test: `LoneRadarOnAnEdgeTest.everySecondTrackIsMerged`

With ghosts lost for half of the time, and a takeover about every 8 s, one of 1,000 seeds shows it. A zone can then raise two alerts for the ship.

In [the runs that were traced earlier](../lone-radar-on-an-edge.md), the recorded scans wrongly seemed to have seen both tracks three times. Mending that record has not been tried.
