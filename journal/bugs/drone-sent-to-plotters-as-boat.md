# `nmea` sends a drone that states no `kind` as a craft on the water

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `NmeaRelayTest.whatHasTheIdentityOfAFlightIsLeftOutThoughItStatesNoKind`

Every track of unknown kind counted as afloat. Its identity now counts too.
