# A node that has just missed a change can show a name older than a confirmed one

- State: fixed
- Kind: reads
- Found by: a reading of the registry
- Test: `ContactTest.aNameIsConfirmedOnlyOnceANodeThatMissedItHasStoppedServing`

A node reads its own copy, and serves for 1.5 s after it is cut off. A write waited only 300 ms for it.

A post of names is now answered once each node has them, or has been silent for long enough to have stopped serving. Only posts in the first
2.5 s after a node's loss wait. Asking the controller at each read was ruled out, since streams cannot. What remains is
[a node that is heard but slow](names-stale-on-slow-node.md).
