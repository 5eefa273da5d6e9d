# A change of role at the provider changed the console's buttons only after a reload

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `people.test.ts`

The page asked `/v1/whoami` once, and now asks every 5 s. Someone whose session has ended is told that, with its possible causes, and not that a token is unknown.
