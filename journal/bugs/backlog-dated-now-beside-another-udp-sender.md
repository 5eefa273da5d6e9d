# A backlog is dated now if another receiver sends to the same port

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `BacklogTest.aBacklogKeepsItsTimesBesideAnotherSenderToThePort`

One of two receivers stalled for 75 s, and five ships got second tracks 600 m astern. Silence was measured for the socket, so no burst
began.

Each `Sender` now has its own silences, bursts and AIS delay. A sender is a host, or a port that it has used four times, since some use a
new port for each datagram. A source that tag blocks name is one too, unless its whole link is behind: then all its sources' seconds
together tell more.
