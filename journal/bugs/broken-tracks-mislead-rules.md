# A track that breaks gives a second alert, or none

- State: fixed
- Kind: picture
- Found by: the cluster simulation's planted events, with seed 3 and later seed 8
- Test: `PlantedEventsTest.eachEventHasOneAlertAndNoNearMissHasAnyUnderSeededFaults`

Rules judge tracks, so they are wrong where the tracker gives one object two tracks and never merges them. Two ways were seen, both amid a fault every two seconds.

1. Plots that were held up by a takeover started a second, tentative track beside a radar-only ship. Half a minute later it took the ship's plots, and the first ended.
   The ship had two `enter` alerts, of which the first became `lost`. [The two are now merged](../lone-radar-on-an-edge.md).
2. A transponder jumped 3 km into another shard's cells. Its new track went live there within 4 s, and the ship's own track ended and went on with no name. Nothing
   was marked as parted, so `spoof` was not raised. The ship now keeps its name, and a question that a fault has lost is asked again.

Of 1,080 runs of the first story, 47 had wrong alerts. Now none of 1,020 has, and none has a second track; one seed's run was cut short by a refusal for overload.

The test excuses no alert. It allows a change of id in one story of a hundred: with seed 2, a named ship that turns by a right angle at once goes on under the id of an old stray fix of its own. Its alerts are right.
