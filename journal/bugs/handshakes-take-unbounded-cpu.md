# TLS handshakes from a client with no token can take any amount of CPU

- State: open
- Kind: access
- Found by: a review of the manual
- Test: `HandshakesTest.aClientThatOnlyShakesHandsIsTurnedAway`

Only the number of event loops bounds them. Vert.x tells of a connection after its handshake, so a budget would have to go into the transport's acceptor.
It could go by nothing but the address. Behind a proxy or a shared address, one client with no token could then keep everyone from connecting, which is worse. It has not been built.
