# A node that loses only its large packets takes a shard, and holds it stopped

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs
- Test: `CalmLogTest.aLeaderWhoseEntriesReachNobodyIsReplacedThoughItIsAnswered`

**How it showed.** With one node's packets of over 1,400 bytes dropped, the controller handed it a shard, which then saved nothing for as long as the fault lasted. `status` was clean.

**The cause.** Entries travel on one lane and heartbeats on another. A leader asked only whether a majority answered, and its followers took each heartbeat for a working leader.

**The fix.** A leader resigns when a majority answers without it, but no majority has taken any of the entries that are due for five times its patience, which is 2.5 s as a rule. It does not stand for the next 2 s, or it would win again with
the entries that it could not send, and for 20 s it is the last choice to lead. A follower that has received entries and is still writing them is no stall, nor is one that is full or is copying a checkpoint.
A follower that gets no entries for 5 s says so in `status`.

**What it costs.** A link that needs over 2.5 s for one append of 2 MiB now causes an election. The controller tries such a node again after its probation, and each try stalls that shard for about 3 s.
