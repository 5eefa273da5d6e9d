# An alarm can stay if its cancellation has a position and finds no track

- State: fixed
- Kind: distress
- Found by: a reading of the fix for another bug
- Test: `CallOrderTest.aCancellationFromABoatWithNoTrackEndsACallThatComesLate`, `CallOrderTest.itEndsNeitherANewCallNorThatOfAFarNamesake`

A boat with no track cancelled, with a position. Another feed then brought the older call. No track had kept the cancellation, so the alarm was raised and stayed until it ran out.

Feeds once covered this by offering every cancellation to `/v1/calls` for 15 minutes. That [ended the real alarms of ships that share an identity](namesake-cancels-through-feed.md), so it was undone.

A tracker now remembers the last 1,000 cancellations that found no track. One ends an older call within a mile and their errors, as that call comes. It never ends an alarm that is already shown.
On a real node 0.9.0 raised the alarm and this version did not. See also [the remainder](early-cancellation-forgotten.md).
