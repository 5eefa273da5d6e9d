# A node honours a confirmed revocation's token while it waits for a peer that has been cut off

- State: fixed
- Kind: access
- Found by: the token simulation, in one of 3,000 new seeds
- Test: `TokenSimulationTest.aRevocationOutwaitsOldHeartbeats`, `SourcesTest`

Node 3 woke from a short pause, read an old heartbeat of node 2's, and asked that node for the newer state. Node 2 had been cut off meanwhile.
A node fetched from one peer at a time, and gave up on it after 3 s. So node 3 heard node 1, which had the revocation, and went on serving without it.
Node 2 no longer heard node 3, took it to be cut off, and confirmed the revocation after 3.4 s.

A node now also asks any other peer whose heartbeats have told of a newer state three times meanwhile. Asking all at once would make each of them encode a large state.
