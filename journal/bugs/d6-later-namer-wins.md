# Of two tokens that named one object within a second, the later won

- State: fixed
- Kind: access
- Found by: a review of the documents
- Test: `NameWriterTest.ofTwoTokensThatNameOneShipAtOnceTheFirstHoldsIt`

Each node judged who holds a name by its own copy. The controller now checks that, as [saved-name-is-dropped](saved-name-is-dropped.md) tells, so the
first holds it and the second is refused.

Any sensor's token can still name an object that nobody has named. Names come from the air, by whichever receiver hears them first, so no token owns
an identity beforehand.
