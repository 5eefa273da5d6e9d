# `feed --sensor` was ignored for observation lines

- State: fixed
- Kind: feeds
- Found by: a trial as a new user
- Test: `ObservationDecoderTest.eachSensorBeginsWithThePrefix`

A replayed incident was stored under the real receivers' names. The option now goes before each name that does not begin with it.
