# Two different reports under one `seq` are both saved, and listed under one id, if they are in different cells or 8 s apart

- State: fixed
- Kind: data
- Found by: the outside audit
- Test: `ShardReplicaTest.anIdIsListedOnceThoughItIsReusedSecondsLater`, `twoReportsUnderOneIdInDifferentCellsAreBothKeptAndBothListed`

Ids were looked for only in the report's own cell and fixed window of 8 s, so the audit got one id listed twice 3 s apart. They are now looked for in
all the windows that the cell remembers, which is a minute.

**In different cells both are still kept,** and the id is listed once for each. The interface now says so. It cannot be otherwise: let two shards that
cannot reach each other each get one of the two. Each sees just what it would see if its report were the only one, which it must save. So to refuse
the second, every shard would have to stop whenever any other is down. Two cells of one shard could be compared, but then a sensor's fate would
depend on where the balancer had put them.

**The cost.** A new report is compared with the ranges of about eight more groups. A sensor that restarts its counter twice in a minute is refused
where it used to be saved.
