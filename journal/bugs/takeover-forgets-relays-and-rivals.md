# After a takeover, a late relay doubles a nameless ship for as long as it is late, and an ended boat that is still being sought returns

- State: open
- Kind: picture
- Found by: a review of the fixes for relays and corrections
- Test: `IdentityTest.aRelayDoesNotDoubleANamelessShipAfterATakeover`

No row holds a sensor's standing as a relay, or the ships that `Muster` must account for.
