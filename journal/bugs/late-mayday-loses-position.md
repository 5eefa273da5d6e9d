# A MAYDAY by satellite has no position, though its ship was heard a minute before

- State: fixed
- Kind: distress
- Found by: an independent test of the feeds
- Test: `AisCsvDecoderTest.aCallIsPutAtItsShipsFixThoughTheOneBeforeWasHoursAway`

The feed took two fixes that were hours apart for two ships', since `Sighting.match` allows for three hours at the stated speeds. After over 15 minutes, it now takes any way that a ship could have sailed for one ship's.
