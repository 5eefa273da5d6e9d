# A program can save `Callsign:SVAB2` in a watch list or an exception, though no feed reports it

- State: fixed
- Kind: rules
- Found by: a review of the journal
- Test: `OrderJsonTest.aKindOfIdentityThatNoFeedReportsIsRefusedUnlessItIsStored`

Only [the console](list-saves-unknown-kind-of-identity.md) refused such a slip. The interface now does too, with the reason, and takes the same double quotes for a kind that a program's own sensor
reports. What is already stored still holds, and bars no change.

The cost: a program that adds a kind of its own must now quote it. The manual of 0.12.0 named none.

A real node refused `Callsign:SVAB2`, and called a ship whose own sensor reported a quoted kind.
