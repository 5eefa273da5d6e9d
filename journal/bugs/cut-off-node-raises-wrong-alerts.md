# A node that was cut off raised SensorSilent for working sensors, and no alert named it

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `SensorWatchTest.aNodeThatIsCutOffCallsNoSensorSilent`, `monitoring/alerts-test.yaml`

The lowest node that is up judges the sensors. A node that was cut off took itself for that one, and saw only its own ledger. `NodeDown` took the
highest of all nodes' opinions, and a node always hears itself.

A node now judges only if most nodes answer it. `NodeDown` is raised when at least half of the nodes do not hear one.
