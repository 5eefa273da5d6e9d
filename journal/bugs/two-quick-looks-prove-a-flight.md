# Two quick looks at each of two objects can prove a flight between them

- State: fixed
- Kind: picture
- Found by: the cluster simulation, with seed 49
- Test: `ClusterSimulationTest.keepsEveryPromiseUnderSeededFaults`

At a cold start, one sensor gave two plots half a second apart. 30 s later two radars saw a ship 8 km off, within a quarter of a second. Those four proved a run, since one sensor had seen it twice.
The false flight took one more plot, went live, and coasted for 17 s.

A sensor's repeat now counts only after a twentieth of the run's longest gap.
