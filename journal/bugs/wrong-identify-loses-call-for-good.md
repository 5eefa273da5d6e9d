# A wrong `identify` lost a call by one cancellation, one close or a late arrival, even after it was taken back

- State: fixed
- Kind: distress
- Found by: an independent test of distress
- Test: `DistressSignalsTest.andSoInEveryOrder`, `DistressSignalsTest.aCloseOfEitherAlertFromBeforeTheyWereJoinedIsRefused`, `DistressSignalsTest.eachHasItsOwnPlaceAndWordsOnceTheyArePartedAndBothHaveTheNotes`

The fix before this one had asked for two cancellations only where both identities had called. Either could still cancel the other's lone call, and every end was filed under both.

Now an identity that only a supervisor ties to a call can neither cancel it nor be covered by its end. A close of either alert from before they were joined gets 409. When they part, each has its own place and words, and both have the notes.

The cost: a rightly identified ship that calls under one identity and cancels under the other is answered `ambiguous`, and an officer must close her alert.
Refusing every action on the merged alert was tried first. It also refused acknowledgements, which the survivor inherits anyway.

The case that showed it passes on three real nodes.
