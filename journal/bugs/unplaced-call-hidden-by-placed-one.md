# A call with no position never reached a namesake that was found late, if its alert also had a call with one

- State: fixed
- Kind: distress
- Found by: random stories of distress, while shards were down
- Test: `DistressSignalsTest.aCallWithNoPositionReachesALateNamesakeThoughItHasJoinedOneThatHadOne`

Only an alert with no stated position was offered to later namesakes. In the one story of 2,400 that showed it, the shards of both ships were silent, and the call was then merged into the first one's alert.

Such a call is now kept with [those from elsewhere](joined-call-of-unheard-namesake.md), and offered as they are.
