# Until a restart, holds and the list of sensors went by the level that the cluster had when the node started

- State: fixed
- Kind: reads
- Found by: a reading of a test's output
- Test: `incident.test.ts`

In a new or newly finalized cluster a casualty took two holds in place of one, and direction finders were not counted among the sensors.
`cluster.upgrade()::level` binds one moment's state. Both now ask each time.
