# Moving a replica off a node deletes what the node had kept in abandoned/

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `ReturningDiskTest.whatWasAbandonedStaysWhenTheReplicaMovesAway`

A drain deleted three `abandoned/` folders, since dropping a replica deleted its group's whole folder. `ReplicaFolder.delete` now leaves them, and a folder that holds nothing else is not taken for a replica.
The same path deleted a returning replica that had been rebuilt elsewhere: see [returning-replica-not-set-aside](returning-replica-not-set-aside.md).
