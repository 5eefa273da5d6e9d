# A node whose peers' heartbeats arrived seconds late, while nothing that it sent got through, could honour a token just after its revocation was confirmed

- State: fixed
- Kind: access
- Found by: the token simulation, in one of 6,000 new seeds
- Test: `ContactTest.aNodeThatOnlyHearsStopsBeforeARevocationIsConfirmed`

Node 1 of three was cut off three times in a row, and the first two cuts each let the heartbeats through that they had held. It so never went 1.5 s without one.
The others had not heard it for over 4 s, took it to know that it was cut off, and confirmed a revocation. It went on serving for a moment.

A heartbeat has no age. A node now also needs [a lease that counts from its own question](../serving-without-the-controller.md#a-term-on-the-controllers-word).
Until an upgrade from 0.13.0 is finalized, the old rule holds, since the older nodes cannot answer.
