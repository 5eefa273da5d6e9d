# Just after one wild fix, a call with no position raises a second alert there, and needs a position to be cancelled

- State: open
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `DistressSignalsTest.aCallWithNoPlaceHasOneAlertJustAfterAWildFix`

One far fix beside a steadily heard ship is a wild one, or all that has been heard of a moored namesake. The bytes are the same, and passing over such a track was [a worse bug](namesake-cancels-seldom-heard-casualty.md).

So while that track lasts, a call with no position sounds at both places, and a cancellation with none is answered `ambiguous`. A position in either settles it.

Which place is right cannot be known, but one alert could name both. That needs an alert that marks tracks on two shards, as does [a repeat with a wrong place](repeat-with-old-place-outlasts-cancellation.md), and has not been tried.
