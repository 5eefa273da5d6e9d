# When a hot spot jumps, a few ships are on the screen twice for over 10 s

- State: open
- Kind: picture
- Found by: the `hot-spot-jumps` scenario on a cluster
- Test: `ShortfallsTest.aHotSpotThatJumpsPutsNoShipOnTheScreenTwiceForLong`

0.5.0 had 5 objects live twice in that scenario, and 21 on twelve nodes after a crowd appeared. Sensors that shared a name were the likely cause, and that has been mended, but the clusters
were not run again.

With no cluster, one seed each of `hot-spot-jumps` and `crowd-appears` has no object live twice for over 10 s. The first has 3 with unconfirmed tracks counted in, which the test shows. They have not been traced.
