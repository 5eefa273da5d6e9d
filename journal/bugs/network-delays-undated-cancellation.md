# A cancellation with no `time` that the network holds up can end a later call

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `AlertsTest.aCancellationWithNoTimeIsRefusedAndHoldsUpNoOtherEntry`

Nothing in such a request shows how long it was on its way. A ship that calls, cancels and calls again, with the cancellation held up, gives the same bytes at the same moments as one that calls twice and then cancels.

So a cancellation must now state its `time`, as feeds always have. One that does not is answered `undated`, and the body's other entries are still taken.
Two guards had each covered one form of it: a node that had been paused, and a sensor's second cancellation within two minutes. Both are gone.
