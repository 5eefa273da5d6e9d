# A restarted node opened its port cold, and the senders that came back timed out

- State: fixed
- Kind: stalls
- Found by: an independent test with senders that return to a node
- Test: `WarmUpTest.aColdPortStaysShutOnlyWhileOthersCarryALoadWithoutIt`

Under 144,000 reports a second on six cores, 323 of a restarted node's first 415 answers took over 1.4 s, while the other nodes' took 142 ms. `Node.serve` opened the port and then rehearsed it, so a third of the load met cold code.
The yardstick missed it, since its senders never went back to a node.

Beside a busy cluster the port is now rehearsed first. That ends after 20 s, or as soon as the node has a worker or the others stop saving, since senders then need it.

The first trial only moved the opening. But the webhooks, the watch over sensors and the other jobs were started with the port, and the other nodes leave those to a lower node as soon as it is up. They would have paused for as long, so they now start first.

It costs a returning node some seconds before it answers anything, health checks included. An idle or lightly loaded cluster starts as before.
