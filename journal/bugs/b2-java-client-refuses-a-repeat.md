# In overload, the Java client could give `overload` for a report that its caller sent again after it was saved

- State: fixed
- Kind: overload
- Found by: reading the client, while mending the gateway
- Test: `SenderTest.aRepeatInAClosedAreaIsStillConfirmed`

The client refuses rows itself when a worker says that it is thinning, or when they have queued for a second. It could not tell a repeat.

It now posts their ids to `/v1/observations/saved` first, which [asks the workers](b2-repeat-refused-as-overload.md). Rows whose ids are saved are sent, and
the others refused. If no node can say for a minute, the verdict is unknown.

Remembering what this sender has had saved would miss a feed that restarts on its spool, and a second path from the same sensor. Letting the caller mark possible repeats
would leave the default wrong.

Such a refusal now comes about 100 ms and one commit later. A cluster of 0.7.0 answers 404, and the client then refuses as before.
