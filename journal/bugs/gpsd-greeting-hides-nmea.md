# gpsd's greeting makes a whole NMEA log pass for JSON

- State: fixed
- Kind: feeds
- Found by: an independent test of the formats
- Test: `AsSavedTest.aGreetingDoesNotDecideTheFormat`

Any JSON line decided the format. Now only one with a field of ours does, or JSON with nothing else in the first 2 KiB.
