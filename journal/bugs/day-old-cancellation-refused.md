# A late cancellation that is over a day old is refused, though its call is taken

- State: fixed
- Kind: distress
- Found by: an independent check of a record of clients' requests
- Test: `LatePositionsTest.aCancellationIsHeardAtAnyAgeAsItsCallIs`

Only distress was excepted from the limit of a day.
