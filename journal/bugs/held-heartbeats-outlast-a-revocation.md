# A node whose peers' heartbeats arrive seconds late, while nothing that it sends gets through, can honour a token just after its revocation is confirmed

- State: open
- Kind: access
- Found by: the token simulation, in one of 6,000 new seeds
- Test: `ContactTest.aNodeThatOnlyHearsStopsBeforeARevocationIsConfirmed`

Node 1 of three was cut off three times in a row, and the first two cuts each let the heartbeats through that they had held. It so never went 1.5 s without one.
The others had not heard it for over 4 s, took it to know that it was cut off, and confirmed a revocation. It went on serving for a moment. The rule is that of 0.13.0, which waited less.
It has not been seen on real links, where a connection that passes nothing one way soon passes nothing the other.

A heartbeat has no age. The cure is to count the controller as heard only by the answers to recent questions, as [the lease](../serving-without-the-controller.md) does.
That would stop a node whose round trips take seconds in a storm, so it needs a term of its own and a trial under load.
