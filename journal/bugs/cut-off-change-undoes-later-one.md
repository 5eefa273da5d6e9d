# A change that waited in a node that was cut off undid a later, confirmed one

- State: fixed
- Kind: data
- Found by: an independent test of requests under faults
- Test: `StandardsTest.aNameWhoseSenderHasGoneDoesNotUndoALaterOne`, `ControllerClientTest.aChangeIsNotSentAgainOnceItsNodeHasBeenOutOfTouch`

A client gave up on a node during a cut of 2 s, posted the name to another, and then a newer one. When the cut healed, the first node found its copy stale, fetched it, and wrote the old name over the new. Sectors were sent to the controller again for 5 s.

A node now makes no change whose sender has closed the connection, and sends none again once it has been out of touch. Its client gets 503, as for any unknown outcome. The twin for pauses is [here](paused-change-undoes-later-one.md).

A request that is already on the wire can be late, between nodes as on the way from its client. Only `If-Match` rules that out.

The case that showed it passes on three real nodes.
