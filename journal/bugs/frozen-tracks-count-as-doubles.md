# While a shard is stopped, one of its frozen tracks can coast onto a neighbour, which then counts as live twice

- State: open
- Kind: picture
- Found by: `faults shard-lost-unseen` and `faults reboot-all`
- Test: `ShortfallsTest.noObjectCountsAsLiveTwiceWhileAShardIsStopped`

A shard with no majority publishes nothing, so its tracks stay live, and a reader draws each on by its last course. Ships turn meanwhile. Once one ship's track lies on another ship, whose own track has gone astray,
the checker counts a double. Each ship still has just one track, and a view marks both as stale.

A replay of `shard-lost-unseen` with 10,000 objects had 17 long doubles, and 15 were such pairs. So were all 247 of three simulated stops of 45 s. The case will fail for as long as this is counted.

`reboot-all` has the same cause, since the first 5 s of a silent stream are scored, and so are the seconds from the workers' start to their first reports. In the one that was replayed, those made 9 s of a spell of 11.

No tracker can mend it, since only a track's owner can give it a version. The checker could leave out a pair of stale tracks that two different objects have fed. That would make it less strict, so it was not done.
