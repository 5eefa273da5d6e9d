# After a takeover, a late relay doubled a nameless ship for as long as it was late, and an ended boat that was still being sought returned

- State: fixed
- Kind: picture
- Found by: a review of the fixes for relays and corrections
- Test: `IdentityTest.aRelayDoesNotDoubleANamelessShipAfterATakeover`

No row held a sensor's standing as a relay, or the ships that `Muster` must account for.

`RelayNotes` and `MusterNotes` now do. A relay keeps its standing for 200 s from its last known repeat, and a track that it begins meanwhile is unconfirmed.
