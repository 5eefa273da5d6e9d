# `remove` exited with 1, and left `ca.pem` as it was, if `--url` named only the node to remove

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `RemoveCommandTest.theNodeThatIsRemovedMayBeTheOnlyOneThatWasNamed`

A removed node stops before it can say so, and the command had no other node to ask. The node was removed, but clients went on trusting its key.

The command now first asks that node which others are up, and turns to them once it stops answering. They must be reachable at the addresses that they advertise.
Taking the silence for success was ruled out, since a node can also die amid its drain.

It was run on four real nodes, with 0.9.0 beside it.
