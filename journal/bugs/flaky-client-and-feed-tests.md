# Two tests of the clients fail now and then on a busy machine

- State: fixed
- Kind: tests
- Found by: a review of the code
- Test: `SenderTest.waitsForANodeThatIsSlowButReady`, `FeedTest.oneFeedListensOnTcpAndUdp`

The first needed each probe to be answered within 250 ms of real time. It now gives the watchdog a clock on which each takes 100 ms. The second freed
an ephemeral port and bound it again, while other modules' tests made connections. It now takes a port below that range.
