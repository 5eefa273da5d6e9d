# A node that could not receive large packets said that it was ready, and answered every post with 503

- State: fixed
- Kind: stalls
- Found by: an independent test of the network
- Test: `ClusterViewTest.aNodeThatHearsAWorkerButCanGetNoDataToItIsNotReady`

Readiness rested on heartbeats, which are small and have a lane of their own. A node is now ready only if, for each worker, every lane to its node works or a third node relays.
A lane counts as stalled after 1.3 s of silence, so a node can still say that it is ready for that long.
