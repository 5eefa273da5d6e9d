# Neighbours' ghosts fill a worker, so new ships get no track when it owns a third of its 500,000

- State: fixed
- Kind: picture
- Found by: an independent test at scale
- Test: `TakeoverTest.aShipWithOneFixIsNoLongerAGhostOfDistantNeighboursOnceTheyHaveBeenAsked`

The limit counted ghosts. A live track with one fix was a ghost on every shard within 8 km, and a ship at anchor has one fix for three minutes.

The limit now counts a worker's own tracks. Ghosts have their own, of 250,000, so a full worker needs up to half as much heap again. A lone fix is shown to
distant neighbours for 12 s, or while it has a namesake. `status` and the alert `WorkerFull` name a shard with 450,000 live tracks or more.
