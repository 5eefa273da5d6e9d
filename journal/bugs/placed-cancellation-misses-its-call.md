# An alarm can stay if its cancellation has a position and finds no track

- State: open
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `CallOrderTest.aCancellationFromABoatWithNoTrackEndsACallThatComesLate`

A boat with no track cancels, with a position. Another feed then brings the older call, with a position too. No track has kept the cancellation, so the alarm is raised and stays until it runs out.
By the code, an alarm also stays if its track is on a shard that the cancellation's position does not reach. Neither was run on real processes.

Feeds covered both by offering every cancellation to `/v1/calls` for 15 minutes. That [ended the real alarms of ships that share an identity](namesake-cancels-through-feed.md), which is worse, so it was undone.

A cancellation on `/v1/calls` could carry its position, so that the node leaves out the tracks that cannot have sent it. That was not tried.
