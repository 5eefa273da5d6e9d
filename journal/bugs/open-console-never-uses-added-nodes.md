# An open console never moves to a node that was added after it was loaded

- State: open
- Kind: console
- Found by: an independent test of the outputs
- Test: none, since it takes a browser on a cluster that grows

This is left of [the readers' bug](added-nodes-are-never-used.md). A cluster grew from one node to three, and node 1 was killed. A console said FROZEN, and missed a MAYDAY.
The page learns the new nodes, but its content security policy names those that there were when it was loaded.

A page that reloaded itself would lose what an officer is typing, and may make no sound until it is clicked. A policy that allowed any host would let an injected script send the token anywhere. Neither was built.
Reload consoles after adding nodes, or open them at [one address](../../docs/operations.md#one-address).
