# A feed's listening sockets took distress and cancellations from anyone who could reach them

- State: fixed
- Kind: access
- Found by: a reader of the code
- Test: `FeedTest.aSenderThatIsNotAllowedCancelsNothing`, `AllowedSendersTest.theInternetIsShutOutUnlessItIsNamed`

Sensors' formats carry no token. A feed at `0.0.0.0` on a machine with a public address let the Internet end a call of distress under the feed's own.
It now takes only loopback and private networks, or just those that `--from` names.

Heeding a cancellation only from the address that brought the call would not do, since another receiver may hear it. Demanding `--from` of every feed would stop all that run on a sensors' network.
A UDP sender can forge its address, and a relay or NAT hides it, so a firewall is still needed there.
