# A radar that sees no named ship, but a dark boat at the same offset from each, can be taken for biased

- State: open
- Kind: picture
- Found by: variants of a test
- Test: `MisalignedRadarTest.norInTheRareCrowdsThatFitAShift`

Take rows of ships, of which the first is named. A sound radar that sees only the second row to the last gives the same plots, within their errors, as a radar that is one row off and sees the first row to
the last but one. Doubting every such shift would double all the ships of a radar that is really knocked. `MisalignedRadarTest.butAKnockIsStillFoundOverRowsThatAreAllKnown` holds that side.

Where the rows are regular, we take the radar for sound. Of 288 random crowds of this kind, 5 still moved it, by 50 m to 1.4°. Two were by a jump, and three by the slow learning of its bias, from named tracks that took their
neighbours' plots. It has not been seen on a cluster.

A named track whose plots are contested now teaches a radar no bias, unless the census holds it on its berth (`norByNamedTracksThatTakeTheirNeighboursPlots`). Of 272 further crowds, eight moved the radar before, and the three in the test still do.
Learning from no contested plot at all cost `harbor` 0.2 points of live ships. With or without the exception for berths, a passing boat carried a name over 70 m in one layout of 159, where it had in none.
