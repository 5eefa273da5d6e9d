# Two vouches for different disks splice two histories, and lose saved observations unseen

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ReturningDiskTest.aSecondVouchThatKnowsNothingOfTheFirstLosesNoMore`

A vouch added 100,000 to the highest term that it heard. A second one, for replicas that had missed the first, could therefore use the same terms for other entries. The disk of the first then passed for part of the new history, or was cut back with nothing kept.
Reads then gave 200 without about 700 saved observations, some of them saved after the last vouch.

A vouch now also goes at least to an era that it takes from the node's clock, one for each second since 2026. Two vouches then differ, and the later outranks the earlier. If a clock is wrong the earlier may win, but what it displaces is kept in `abandoned/`.

**What it costs.** After a vouch, a shard's epoch has about 13 digits. History kept epochs in 32 bits, which would have stopped every node, so each track of an open minute takes 4 bytes more.
