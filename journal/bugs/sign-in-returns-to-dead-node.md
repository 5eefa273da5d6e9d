# After the page's own node has died, signing in returns to that node and fails

- State: fixed
- Kind: access
- Found by: an independent test of the console
- Test: `people.test.ts`

The provider returns to the page's own address. Giving it another node's would not do, since the verifier is in this address's storage. The page now asks its own node first, and if that is silent, moves to a living one and begins there.
