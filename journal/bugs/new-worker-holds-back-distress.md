# Around a node's death, a new alert of distress waits 1.2 s for a twin that it cannot have

- State: fixed
- Kind: distress
- Found by: an independent test of distress under faults
- Test: `BeaconTakeoverTest.farFromAnEdgeANewWorkerHardlyKeepsAnAlertWaiting`, `BeaconTakeoverTest.norDoesItRaiseASecondForACallThatHadNoPosition`

A new worker [held every new alert back](beacon-sounds-twice-after-takeover.md) until its neighbours had renewed their ghosts, and all shards had asked again for the craft that they seek.

Ghosts matter only within 500 m of an edge, and there the wait stays. Elsewhere a nameless casualty does not wait at all. For a named one, the worker tells all shards where it is, and waits 0.5 s for an alert that a call with no position may have raised.

In 54 simulated kills, none of 6,480 beacons had two alerts, before or after.
