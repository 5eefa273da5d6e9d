# A node whose peers' heartbeats arrived seconds late, while nothing that it sent got through, could honour a token just after its revocation was confirmed

- State: fixed
- Kind: access
- Found by: the token simulation, in one of 6,000 new seeds
- Test: `ContactTest.aNodeThatOnlyHearsStopsBeforeARevocationIsConfirmed`

Node 1 of three was cut off three times in a row, and the first two cuts each let the heartbeats through that they had held. It so never went 1.5 s without one.
The others had not heard it for over 4 s, took it to know that it was cut off, and confirmed a revocation. It went on serving for a moment.

A heartbeat has no age. A node now also needs [a lease that counts from its own question](../serving-without-the-controller.md#a-term-on-the-controllers-word).
Until an upgrade from 0.13.0 is finalized, the old rule holds, since the older nodes cannot answer.

Nodes of 0.14.0 run at the same level and cannot answer either. Beside them, a node gets its lease from the controller's leader or from most nodes, which both releases give. Those name the whole state and not only the tokens.
So while most of the controller's replicas run 0.14.0, a new node that takes over 1.5 s to fetch any change may answer 503 meanwhile. The old nodes serve on, and keep the bug until they are upgraded.
