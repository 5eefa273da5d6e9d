# After all of a log's disks go back in time, a newer disk that is put back stops a shard, or throws out what has been saved since

- State: fixed
- Kind: data
- Found by: a developer, following a lead of an independent test of the core
- Test: `ReturningDiskTest.aNewerDiskThatComesBackAfterAllWentBackInTimeIsKeptAndTakesNothingAway`

**How it showed.** Three nodes booted from snapshots, needed no vouch, and saved 832 reports. One node then got its newer disk back. If the lost stretch had had a few takeovers, the two healthy nodes stopped and
abandoned their logs, and none of the 832 could be read. If not, both histories had used the same terms. Raft joined them unseen, and a shard answered 503 from then on.

**The cause.** A log whose replicas all start from unproven disks went on in the same era. [Ignoring strangers](returning-node-outranks-rewound-cluster.md) does not help here, since the disk is a voter's.

**The fix.** If no voter is current, the replica with the longest log begins a new era, by the clock. The others wait for it. So terms are not used twice, and the new history outranks the lost one.

Every power cut of all nodes does this too, and must not count as a vouch, which gives all tracks new ids and keeps torn tails. So an era's remainder by four counts the vouches, and a restart keeps it.

**What failed.** We first had a replica stop its node when such an era cut off its entries, as after a vouch. In 3 of 400 simulated runs that hit a tail that had never been committed. Now it copies
the files to `abandoned/` and goes on. It still stops once if it had applied them.

**What it costs.** After a reboot of all a log's nodes, its `epoch` leaps to 14 digits, and its start takes one more round of reports, 0.1 s. Now and then a power cut leaves an `abandoned/` that holds nothing saved.

Trusting the clock was [a bug of its own](slow-boot-clock-loses-saved.md).
