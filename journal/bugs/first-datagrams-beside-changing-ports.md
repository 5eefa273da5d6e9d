# The first three datagrams of a UDP sender's backlog were dated as new, if another sender on its host kept changing its port

- State: fixed
- Kind: feeds
- Found by: a reader of the code
- Test: `BacklogTest.andSoDoThoseThree`

Until a port had sent four datagrams, they passed for those of the sender that changes its port, which is live.
On a host with such a sender, a new port's datagrams now wait 400 ms to see whether it is kept to. They keep their times of arrival.

Cost: all that a sender with changing ports sends is 0.4 to 0.5 s later. Other senders do not wait.
