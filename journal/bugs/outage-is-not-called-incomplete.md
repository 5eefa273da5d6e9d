# When the cluster lost its majority, `nmea` and `asterix` fell silent and raised no alarm

- State: fixed
- Kind: feeds
- Found by: an independent test of the outputs
- Test: `NmeaRelayTest.whileNoNodeGivesAPictureEachRoundSaysSo`

Rounds were sent only when a frame came, and without a majority no node gives frames. With a small box that looked like empty water. After 5 s with no picture, a timer now sends empty rounds in which every shard is missing.
