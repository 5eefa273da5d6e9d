# Until an upgrade from 0.12.0 is finalized, two boots from the same old disks have their histories joined once in ten thousand

- State: fixed
- Kind: data
- Found by: a review of the guarantees
- Test: `ErasTest.bootsFromOneSnapshotDrawDifferentEras`

It also takes clocks that read the same ten seconds at both boots, and a disk of the first history that returns. After `finalize` the odds are one in two million, whatever the clocks.

[The draw](same-boot-second-before-finalize.md) must fit among the terms that 0.12.0 takes for one era. Smaller eras would only shift the odds. A cure needs a long random
number beside the term, which 0.12.0 would drop. That was not tried.

**Fixed in 0.14.0.** No node runs below level 3 any more, so every era is drawn widely. Two boots still share one once in two million, which the guarantees state as a limit.
