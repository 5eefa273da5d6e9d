# Until `finalize`, a cluster with over 32 MiB of state can mix two histories after a start from old disks

- State: fixed
- Kind: data
- Found by: a reading of the controller
- Test: `ControllerTest.twoHistoriesOfALargeStateAreNotMixedBeforeTheUpgradeIsFinalized`

Such a state [skips its leap](many-zones-crash-every-node.md), since 0.12.0 reads no leap but the whole state. A newer disk that returned then shared versions with the others.

It now begins each restart with a random mark in a table (`Forks`), which 0.12.0 can read. A node names its marks when it asks for entries, and when the controller confirms it. If they differ, it gets the whole state,
and the controller leaps in pieces, as after any other rewind of such a state. Leaping at every restart would have closed the way back.

With a state of 38 MB from 0.12.0, three real nodes agreed after a newer disk returned. That run needed no leap, so only the unit test shows one.
