# The first three datagrams of a UDP sender's backlog are dated as new, if another sender on its host keeps changing its port

- State: open
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.andSoDoThoseThree`

Until a port has sent four datagrams, they pass for those of the sender that changes its port, which is live. Reports with a whole time of their own are not affected.

[The fix of the rest](new-udp-senders-backlog-dated-now.md) was written and run, and does not reach them. Holding each datagram from a new port for a moment would, at the cost of delaying all that such a sender sends. That was not tried.
