# One node with a full disk stops the rebuilding of a dead node's copies

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs
- Test: `PlacementTest.aNewcomerThatTakesNoCopiesHoldsUpNoRepair`

**How it showed.** A fifth node with a full disk was added, and another died. A minute later none of its copies had been rebuilt, and a second failure stopped two shards. A newcomer that could not reach some nodes did the same.

**The cause.** Any node that was up counted as a good place for a copy. The emptiest was chosen every time, and a move to it was never called off.

**The fix.** A node is passed over, and its moves are called off, in three cases. Its disk is full. It has failed for 15 s to start or copy that log. Or the log's leader has had no answer from it for 15 s, or got no entry to it for a minute.
The last two are remembered for a minute, and `status` names each. A repair also no longer waits for a growth to five copies that cannot be had.

A nearly full node gets a copy only in place of one that has nowhere else to go. Our first fix passed over it always, and a drain beside it then never ended.

**What it costs.** A few more bytes in each heartbeat. A move that cannot succeed is tried again about once a minute.
