# A second copy of one ship's cancellation ends the alarm of a far namesake

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aNamesakeWhoseAlertHasEndedMayStillBeTheOneThatCancels`, `DistressSignalsTest.aCancellationThatOvertakesTwoNamesakesCallsEndsNeither`

A ship with no track counted as a possible sender only while its alert stood. It now counts for an hour after that has ended. If a cancellation with no position comes first, and a second ship's call then falls under it too, it is withdrawn from the first.

The cost: a ship with no track that calls from two far places within an hour must give a position to cancel.
