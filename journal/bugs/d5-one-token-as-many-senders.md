# One token could take many senders' shares by changing its User-Agent

- State: fixed
- Kind: access
- Found by: a review of the code
- Test: `IngestTest.aSensorsTokenIsOneSenderWhateverItCallsItself`

A sender was a token, a machine and a `User-Agent`, so a client could choose how many it was. Each has an equal share in overload, and a lane for
distress.

A sensor's token is now one sender. An admin's is still told apart, since it may do anything anyway, and the simulator's coasts share one. Feeds that
share a token now share one allowance, also from different machines.
