# While a shard changes its worker, a call goes only to a namesake on another

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `AlertDeskTest.aCallReachesItsShipOnASilentShardThoughANamesakeIsFoundFirst`

A gateway waited only 300 ms for other shards once any craft might fit. A call with a position now waits up to 2.5 s unless a craft fits it well. Shards that are still silent get the call by letter, and raise it for their own craft when they are back.
After an outage of over 2.5 s, both ships have an alert.
