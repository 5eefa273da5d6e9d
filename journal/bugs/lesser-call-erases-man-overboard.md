# A call of man overboard vanishes from its alert after a minute, if the ship goes on signalling distress

- State: fixed
- Kind: distress
- Found by: an independent test of the console
- Test: `AlertLogTest.oneGraverCallOutlastsTheLesserOnesThatGoOn`

The newest kind was shown, unless a graver one had come within a minute. But most calls are sent once, and the alert's notes did not record the change.

The gravest kind now stays until the alert ends. Every other kind leaves a note, and sounds the first time that it comes, since a ship that has a man overboard may go on to sink.
A kind leaves only with its call, when a supervisor takes back the `identify` that put that call on the track.
