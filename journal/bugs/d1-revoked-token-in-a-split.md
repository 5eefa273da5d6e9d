# In a split of five or more nodes, a revoked token goes on working on a side that has most nodes but not the controller

- State: open
- Kind: access
- Found by: the project's own review of its limits
- Test: `ContactTest.noNodeOnTheLargerSideOfASplitTrustsAListThatLacksARevocation`, expected to fail

The revocation is made on the controller's side, and no message reaches the other. `revoke` exits with 3 and names the nodes, so nothing untrue is confirmed.
It can now be run again until it exits with 0. A node on that side that restarts or wakes serves nothing, and no side without the controller can issue a token.

Those nodes cannot tell the split from the death of the controller's majority. So they can only stop in both cases or serve in both. Stopping is one line in
`Contact.isInTouch`. But two dead nodes of a cluster with `copies: 3` would then blank the whole coast, though most nodes are healthy, which breaks promise 3.

What is left to try: `revoke` could take the revocation to those nodes itself, if the operator can reach them. They would need to keep it outside the controller's state.
