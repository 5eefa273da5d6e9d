# A cancellation with no position ends a late call, though two namesakes are live

- State: fixed
- Kind: distress
- Found by: an independent test of the clients and connectors
- Test: `DistressSignalsTest.aCancellationThatFoundNoCraftEndsNoLateCallIfAnotherShardHasANamesake`

The cancellation came before either ship was tracked, so it was bound to none. The late call's shard looked for namesakes only among its own tracks.

Every shard is told when an alert ends. One that has another craft which may have sent that cancellation now disputes it, and the alert sounds again within a letter's time.
Having the gateway tell of namesakes was considered. It would give a better first answer than `over`, but misses a call that comes as a report, and a namesake on a silent shard.
