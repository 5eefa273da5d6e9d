# TLS handshakes from a client with no token can take any amount of CPU

- State: fixed
- Kind: access
- Found by: a review of the manual
- Test: `HandshakesTest.aFloodIsPacedAndItsExcessTurnedAwayWhileAnotherAddressGetsIn`

Only the number of event loops bounded them. A node now begins 1,000 a second, and leaves the others unread in their sockets. Addresses take turns, and one may have half of the free places, of 10,000.
A budget for each address would have shut out everyone behind a proxy. With a queue they only wait, unless the flood keeps 5,000 connections open.

**It costs** a second for each thousand clients that connect at once, beyond the first thousand.

On a real node, one flooder with 500 connections got 4,655 handshakes a second and 0.75 cores before, and gets 999 and 0.40 now. Another address is answered in 0.06 s as before, and the flooder's own in 0.55 s.
