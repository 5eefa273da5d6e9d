# A column of ships pasted into a watch list is saved as one identity, or refused

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`

The field's whole text was sent as one identity. `identitiesIn` now reads each, for lists and for exceptions, and names what is no identity.
