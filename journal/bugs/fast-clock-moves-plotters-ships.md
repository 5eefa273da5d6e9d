# `nmea` on a machine with a fast clock threw coasting ships kilometres ahead

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `NmeaRelayTest.roundsGoByTheClustersTimeAlsoWhileAShardIsAway`

Dead reckoning took the cluster's time of a track from this machine's time. Rounds now go by the frames' log time, and by the time elapsed while a shard
is away. The frame's `now` was not used, since it is one node's clock.
