# While a shard is stopped, one of its frozen tracks can coast onto a neighbour, which the checker then counts as live twice

- State: fixed
- Kind: tests
- Found by: `faults shard-lost-unseen` and `faults reboot-all`
- Test: `ShortfallsTest.noObjectCountsAsLiveTwiceWhileAShardIsStopped`, `SampleTest`

**How it showed.** A shard with no majority publishes nothing, so its tracks stay live, and a reader draws each on by its last course. Ships turn meanwhile. Once one ship's track lay on another ship, whose own track had gone astray,
the checker counted a double, though each ship had just one track. That was 143 of the 152 doubles of two runs, and a report listed only the five longest, so the true ones were hidden.

**The cause.** `Sample.doubledSlots` blamed a ship for her unmatched track if any track was matched to her, even another ship's only one.

**The fix.** The checker follows the chain: the unmatched track is her only one, another ship's only one lies on her, and so on. If that ends at a ship with no track on her, there are as many tracks as ships, and none is counted.
If it meets a track of clutter, a departed ship's, or one of a ship that feeds two, the double counts as before. `SampleTest` plants ten such. Misplaced tracks still count as spurious, and their ships as missing.
`check`, `faults` and `quality` now list every long double.

**What was not done.** Leaving out stale tracks would have hidden a stale track beside a fresh one of the same ship, which is a true double.
A first trial looked only one ship along the chain, and so excused a picture in which the second ship had a spare track on her.
