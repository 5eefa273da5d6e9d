# A distress call that has no position is only logged, if its feed has never heard where the craft is

- State: open
- Kind: distress
- Found by: the fix of a call without a new position
- Test: `FeedTest.aCallWithoutAPositionReachesTheClusterThoughAnotherFeedHasTheShip`

An observation needs a position, and a feed knows only those that it has decoded since it started. A DSC radio with a feed of its own can thus not
raise the alarm of a ship that the cluster shows from another feed. The feed warns, and marks the ship's next position if it hears one in 15 minutes.

Placing the call at the receiver would give one casualty two tracks, one of them at an invented place. A fix needs a way to signal distress by
identity alone, which has not been tried.
