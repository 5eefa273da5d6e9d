# A call from a silent shard's ship stayed on a calm namesake some miles off, and a nameless one kept two alerts

- State: fixed
- Kind: distress
- Found by: an independent check of clients' requests
- Test: `AlertDeskTest.aCallReachesItsShipOnASilentShardThoughANamesakeIsFoundFirst`, `AlertDeskTest.aNamelessCallThatIsRepeatedWhileItsShardIsSilentEndsUpWithOneAlert`

The silent shard was told of the call by letter, but nothing took back the first guess. It now answers with the craft that fits, and the alert goes there and is merged.
An alert stays if its track has signalled, or if it has calls from another place.
