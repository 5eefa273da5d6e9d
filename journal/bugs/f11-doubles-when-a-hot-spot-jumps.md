# When a hot spot jumps, a few ships are on the screen twice for over 10 s, with one track unconfirmed

- State: open
- Kind: picture
- Found by: the `hot-spot-jumps` scenario on a cluster
- Test: `ShortfallsTest.aHotSpotThatJumpsPutsNoShipOnTheScreenTwiceForLong`

0.5.0 had 5 objects live twice in that scenario, and 21 on twelve nodes after a crowd appeared. Sensors that shared a name were the likely cause, and that has been mended, but the clusters
were not run again.

With no cluster, three seeds of 2,000 objects have none live twice for over 5 s. They have five with unconfirmed tracks counted in, and the jump has no part in those. Three were a wild fix, two of them
[a ship's first](f2-storm-doubles.md). One was a false aircraft beside a real one, and one a name on the next berth.

Taking tracks that were never live [off the screen sooner](f10-rough-input.md) did not help here: twelve runs had 23 such spells before, and 24 after.
