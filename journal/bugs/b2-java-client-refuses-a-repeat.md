# In overload, the Java client can give `overload` for a report that its caller sends again after it was saved

- State: open
- Kind: overload
- Found by: reading the client, while mending the gateway
- Test: `BusyGatewayTest.whatMayBeARepeatIsNotRefusedToTheJavaClientEither`

The client refuses rows itself when a worker says that it is thinning, or when they have queued for a second. A busy gateway also answers it 429.
Neither can tell a repeat. The client's own resends are safe, since a row in doubt stays so until it is saved or late. A caller's second `send` of the
same report is not known as one.

Answering it 503 would put every shed row in doubt, to be sent for 30 s. That once took the p99 to 26 s (see [overload](../overload.md)). A fix needs a way for
the caller to say that rows may be repeats, which are then in doubt from the start. It was not tried.
