# A drain never ends if the leader's first follower has a nearly full disk

- State: fixed
- Kind: stalls
- Found by: an independent test of the logs
- Test: `LocalReplicasTest.aLeaderThatIsToLeaveTriesEachFollowerAndThenHasTheLogChoose`

A leader that was to leave offered its place to the first follower that had caught up. If that one was unfit, the log refused, and the same one was asked again for ever.

It now asks each follower once. If none will do, it has the log make the whole change: that adds the newcomers, and hands over to one that stays, a fit one if there is any.
