# With no archive, replacing a lone node lost the older half of the audit log

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `PlacementTest.aReplacedNodeStaysUntilOthersHaveItsFilesOrItIsLost`, `ControllerTest.aReplacedNodeIsRemovedOnlyOnceTheOthersHaveGatheredItsFiles`, `OverflowTest.aNewNodeIsBehindAndLetsNoneLeaveUntilItHasWhatOnlyTheOldOnesHave`

After `add --replaces 1`, the old node was shut out 9 s after the new one began to serve, and 580 of 1,000 deeds went with its disk. Only `DELETE /v1/nodes/{id}`
waited for the overflow to be copied, and a join that replaces a node does not pass there. A new node first looked for the files after 10 s.

The controller now removes a node only once enough of the active nodes have answered that they hold every file. The route's own wait is gone. A node copies
from its start, and is *waiting* in `status` until it has all, so replacing every disk in turn is safe too.

A flag in the heartbeat was the first idea. Nodes of 0.14.0 would never set it, so no node could have left beside them. They do answer the request to catch up.

Skipping the wait for any node that is down, as the route did, would let a restart of the old node lose the same files. So only a node that counts as lost is not waited for.
While a node of 0.14.0 leads the controller, nothing waits, so a lone node [keeps the controller](replacing-a-node-mid-upgrade-loses-overflow.md) until then.
