# After a supervisor has identified a ship, another craft's cancellation ends its alarm

- State: fixed
- Kind: distress
- Found by: an independent test of the fixes
- Test: `LastingCorrectionsTest.aFarBoatThatCancelsUnderAGivenIdentityLeavesTheCasualtysAlarm`, `CallsTest.aCancellationThatEitherOfTwoShipsMayHaveSentEndsNoAlarm`

It came with [the fix for identified casualties](identified-casualty-cannot-cancel.md) in 0.9.0. A boat 20 km off cancelled under the given identity, which the tracker took at any distance.
Or the real owner of the sent identity cancelled on `/v1/calls`, which went to both ships.

The tracker now wants such a cancellation within a mile and its error, as it does a rough call. So it does for one by a ship that was merged away.
The second way is [that of any shared identity](unplaced-cancellation-ends-namesakes.md). The tester's case keeps all three alarms on a real node.

Cost: an identified ship that cancels with a position more than a mile wrong keeps its alarm until that runs out.
