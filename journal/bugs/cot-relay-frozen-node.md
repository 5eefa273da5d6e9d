# When its node freezes, `cot` leaves TAK without a picture for 31 s, and never removes the tracks that ended meanwhile

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `CotRelayTest`, `NodesTest.aStreamThatFallsSilentIsNotTheFirstToBeAskedAgain`

A stream that fell silent did not mark its node, so the relay asked the same one again. What TAK had been told was known only to that connection.

The stream now marks its node, and its patience is the interval and 5 s. The relay remembers the tracks that it passed on, and removes those that a
new connection's first whole round lacks. A round without one shard would have made it remove tracks that were only out of sight, so such a round's
ping says `partial`.
