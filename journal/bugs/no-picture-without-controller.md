# While most of the controller's replicas are down, no node serves reports, distress or the picture, though most nodes may be up

- State: fixed
- Kind: stalls
- Found by: a review of the promises
- Test: `TokenSimulationTest.aRevocationIsFinalAndMostNodesServeWithoutTheController`, `ContactTest.aRevokedTokenOutlivesNoSplit`

This takes seven nodes or more. A node cannot tell dead replicas from ones that it is cut off from, and those may have revoked a token, so we took this for unavoidable.
But a revocation can wait to be confirmed. See [serving without the controller](../serving-without-the-controller.md). `harbor-watch faults controller-lost` shows it on real processes.
