# After a boot with slow clocks, one returning disk threw out saved observations, or stopped a shard

- State: fixed
- Kind: data
- Found by: an independent test of disks and clocks
- Test: `RewindSimulationTest.twoHistoriesAreNeverTakenForOne`

The returning disk had the higher terms and was elected. Both healthy nodes abandoned their logs, and 1,344 saved observations became unreadable.
It has the cause and the fix of [once-fast-clock-splices-histories](once-fast-clock-splices-histories.md).

The shard stopped for another reason: a follower gave up a committed entry only once the leader had committed its own, which could need that follower. A leader of a later era is now believed at once.
