# The NMEA output leaves out a missing shard's tracks with no sign

- State: fixed
- Kind: feeds
- Found by: a review of the manual
- Test: `NmeaRelayTest.aStaleShardsTargetsAreNeitherRepeatedNorLostAndKeepTheirNumbers`

Each such round now begins with an `ALR` sentence, and the next whole one ends that alarm. The test had expected an empty round.
