# In a split of seven or more nodes, a revoked token went on working on a side that had most nodes but not the controller

- State: fixed
- Kind: access
- Found by: the project's own review of its limits
- Test: `ContactTest.theLargerSideOfASplitServesSoTheControllersSideConfirmsNoChangeUntilItIsBack`, `ContactTest.aRevokedTokenOutlivesNoSplit`

The revocation is made on the controller's side, and no message reaches the other. Those nodes cannot tell the split from the death of the controller's majority,
so they can only stop in both cases or serve in both. They served. Now a node is in touch only while it hears the controller's majority (`Contact.isInTouch`).

**A wrong guess.** We first left this open, in the belief that two dead nodes of a cluster with `copies: 3` would then blank the coast. But the controller has five
replicas whatever `copies` is. So up to six nodes, most nodes always hold the controller's majority, and nothing changes.

**Cost.** With seven or more nodes, losing three of the controller's five at once now stops the whole picture. Before, it stopped only the shards that had
[lost their own majority](h4-shard-needs-its-own-majority.md). That is beyond the two nodes or one zone that such a cluster survives. `serve_in_minority` serves on.
We weighed giving the controller up to nine replicas. A new cluster would then begin with a move, and more machines would have to return after a power cut.

Since 0.14.0 the larger side serves again, and the revocation is [not confirmed](../serving-without-the-controller.md) until that side has it.
