# Under faults, a ship on a shard's edge under one radar could get a second track that was never merged

- State: fixed
- Kind: picture
- Found by: a review of the journal
- Test: `LoneRadarOnAnEdgeTest.everySecondTrackIsMerged`

With ghosts lost for half of the time, and a takeover about every 8 s, the ship's next plot began a second track across the edge. The two met only 33 s later, and `Blindness` forbade the merge, since the first had long gone unseen.
But the ship had not: the second track had watched it from the very next scan.

A nameless track's silence no longer counts against a track that began within one scan, and 5 s, of its last plot. The other conditions of a merge stand. None of 3,000 seeds shows it now, with no cluster.
