# A pasted table of MMSIs is refused for its heading or its names

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `typed-identities.test.ts`

Every word was taken for an identity. A heading and the names beside the numbers are now passed over. A row with no sound number is still refused, so no ship is dropped unseen.
