# A ship that goes into a radar's shadow loses its name to a boat 200 m away, until its next fixes

- State: fixed
- Kind: picture
- Found by: an independent simulator
- Test: `ShadowTest.theShipKeepsItsName`

Between two fixes 30 s apart, the ship's track seemed lost, and was merged with any nameless track that the hardest turn could have reached. In a scene where the boat comes into view
as the ship leaves it, that happened in 35 to 75% of runs.

While its transponder is being heard, a ship that has gone unseen for 4 s is now carried on only within 30 m and a quarter of its run. Beyond that the merge waits for the next fix, and the ship is
unconfirmed meanwhile, since it may have turned. No name passed in 960 runs with the boat at 200 m. At 100 m, a boat that appears just as the ship vanishes still takes it in up to half of the runs with
plots good to 10 m, since that is within a slight turn and three errors.

Treating the two as known to be apart left a ship that had turned live twice for 15 s. Narrowing the gate in the same way changed nothing.
