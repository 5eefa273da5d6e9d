# A node that had just been cut off left a confirmed position out of `/v1/last-known`

- State: fixed
- Kind: reads
- Found by: an independent check of clients' requests
- Test: `RegisteredReadsTest.aNodeThatMayHaveMissedALastKnownPositionDoesNotListThem`

It read its own copy of the registry without asking the controller. It now asks, as for sectors and notes, which adds up to about
100 ms, and answers 503 while the controller is away.
