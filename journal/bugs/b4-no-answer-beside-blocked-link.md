# Rarely, a report gets no definite answer within 3 s while one node's links are blocked

- State: open
- Kind: stalls
- Found by: the cluster simulation
- Test: `ClusterSimulationTest.answersInTimeBesideABlockedLink`

Seed 3458 showed it in 0.6.0, about one seed in some thousands. It is not traced.
