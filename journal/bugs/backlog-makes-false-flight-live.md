# A backlog's plots of several ships made a false fast track live

- State: fixed
- Kind: picture
- Found by: the simulation of 200 nodes
- Test: `FlightsTest.onlyATimelyPlotMakesARunOfStraysLive`

After a stall, ships' plots go astray far more often than their radar's strays have told. Four of them lined up as an object at 141 m/s, and three late ones
then fell in its wide gate. Under what seemed a clear sky each counted as foretold, so the track was live for 14 s.

A late plot now earns a flight no `Foresight`. For 20 s after a stall, neither does a lone sharp plot that is off its course, or that a ship could have had.
