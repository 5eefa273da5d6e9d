# A cancellation without a position ends the alarm of every ship with its identity

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `CallsTest.aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm`, `AisSignalsTest.aCancellationIsNotPutAtWhicheverOfTwoNamesakesWasHeardLast`

A node saved it at each track with the identity. A feed that heard both ships put it at whichever had reported last, even if it had a position of its own.

Nothing tells which ship sent it, so it now ends no alarm, and is answered `ambiguous`. Two tracks count as two craft if they are over 600 m apart, besides their errors and runs, unless one has its identity from calls alone.
A feed that has seen an identity leap 2 km uses the cancellation's own position, or else leaves it to the cluster. On a real node 0.9.0 ended the alarm, this version kept it, and a ship with no namesake still cancelled.

Cost: such a ship's false alarm stays until it runs out. So can that of a ship whose wild fix is on the screen when it cancels.
Ending the alarms if one call had raised them all was considered. A namesake's false call and cancellation would then still end a real alarm.

A casualty that is known only from its call was still cancelled with its namesake, which was [a bug of its own](namesake-cancels-called-casualty.md).
