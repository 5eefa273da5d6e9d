# A feed that starts while one node is frozen does nothing for 15 s, and its spool goes late

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `FeedTest.aFrozenNodeDoesNotHoldUpTheStart`

The command checked its token before it opened its sources and its spool. The check now runs beside them. A replay with nothing spooled still checks
first, so that a wrong address ends it at once.

The first form of the fix lost reports: a refusal could now end the run before what had been read was spooled. A refusal now spools it first.
