# While a wrong `identify` joined two callers, the cancellation of one ended the other's call

- State: fixed
- Kind: distress
- Found by: an independent check of clients' requests
- Test: `DistressSignalsTest.andEachCancelsOnlyItsOwnCall`

The shared alert was cancelled as a whole, and its end was remembered under both identities.

It now stays until both have cancelled, and when the correction is taken back each part is judged by its own cancellations. Splitting at the first cancellation would have let a second sensor's copy end the other part.
The cost is that one craft which calls under two identities must cancel under both, or an officer must close the alert.
