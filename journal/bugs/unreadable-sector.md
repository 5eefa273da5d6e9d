# An unreadable sector keeps a replica from catching up or from starting, unseen

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs
- Test: `BadDiskTest.aSectorThatCannotBeReadKeepsNoReplicaBehind`

**How it showed.** A sector of the leader's log gave EIO. A follower that needed it stayed behind while `status` was clean, and the next failure stopped the shard.

**The cause.** Only wrong bytes counted as damage. A failed read was tried again without end.

**The fix.** A read that fails in an open file is damage, in the log, the checkpoint, the term and the store. A log file is then read block by block, so that the entries before the lost one stay in use and the rest is set aside.
A follower that gets no entries for 5 s says so in `status`, and so does a replica whose checkpoint or copy fails (`ReplicationTest.aFollowerThatGetsNoEntriesSaysSo`).

**What it costs.** A read that fails only once also sets a file aside. What is sound is put back at once, or copied from a peer.
