# If a node fails while another is added, a new shard never starts and every read gets 503

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs
- Test: `MoveTest.aMajorityBeginsALogThatItKnowsToBeNew`

**How it showed.** A node was killed, or cut off from the newcomer, just as the controller placed the new shards. One of them never had a worker, reads gave 503 on every node, and `remove` hung.

**The cause.** A blank replica cannot tell a new log from a wiped disk, so a blank log began only when all its members were heard. The controller moves only logs that have a leader.

**The fix.** A running node can tell: if a current topology lacked the log earlier in this run, the node has promised it nothing. It then gives the replica an empty progress mark
(`LogServer.declareIfNew`), the gate opens at once, and a majority elects a leader. `LocalReplicasTest` shows when that is allowed.

Founding on one node would have left the shard with a single copy for a while. Placing it again would have needed proof that it never had a leader.

That knowledge [now outlasts a restart](new-shard-waits-for-dead-node.md).
