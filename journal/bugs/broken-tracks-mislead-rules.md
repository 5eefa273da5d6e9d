# A track that breaks gives a second alert, or none

- State: open
- Kind: picture
- Found by: the cluster simulation's planted events, with seed 3 and later seed 8
- Test: `PlantedEventsTest.eachEventHasOneAlertAndNoNearMissHasAnyUnderSeededFaults`

Rules judge tracks, so they are wrong where the tracker gives one object two tracks and never merges them. Two ways were seen, both amid a fault every two seconds.

1. Plots that were held up by a takeover started a second, tentative track beside a radar-only ship. Half a minute later it took the ship's plots, and the first ended.
   The ship had two `enter` alerts, of which the first became `lost`. [The two are now merged](../lone-radar-on-an-edge.md).
2. A transponder jumped 3 km into another shard's cells. Its new track went live there within 4 s, and the ship's own track ended and went on with no name. Nothing
   was marked as parted, so `spoof` was not raised.

The cure belongs in the tracker: a merge or a succession in the first case, and a parting in the second.

Which seeds show it changes with any change to the cluster's timing. So the unmarked test runs every seed, and excuses only a story in which the tracker showed more objects than there are, and at most one story in 30.
