# A GPS on another connection from a radar's address overrode its `--site`

- State: fixed
- Kind: feeds
- Found by: an independent test of the fixes to the feeds
- Test: `RadarTargetsTest.aGpsOnAnotherConnectionDoesNotOutrankTheGivenSite`

This came with [sharing fixes among connections](two-tcp-radars-are-one-sensor.md), which took all of one listening port for one source. Only a fix on the radar's own connection or UDP socket now outranks `--site`.
