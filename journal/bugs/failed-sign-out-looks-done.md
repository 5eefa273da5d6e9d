# A sign-out that did not reach the cluster looks done, and the session lives on

- State: fixed
- Kind: access
- Found by: an independent test of the console
- Test: `people.test.ts`

The page only logged the failure. It now says that the sign-out is unconfirmed, and tries every node again each 2 s, also after a reload. The token stays in the tab's own storage for that, so the page asks for the tab to be kept open.
