# A feed's cancellation waits for ever behind another craft's call that gets `full`

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `FeedTest.aCancellationPassesACallThatFindsNoRoom`

A cancellation waited until every earlier call with its identity, or with none, was answered. The cluster now takes them in any order, so it waits for only one try of each.
