# Signing out leaves a tab signed in if it has another node's page

- State: fixed
- Kind: access
- Found by: a review of the fix for other tabs
- Test: `people.test.ts`

A browser shares no storage between two nodes' addresses, and the cluster cannot tell which sessions are in one browser. Ending those with the provider's same `sid`
did not work with Keycloak 26, and ending all of the person's would darken their other screens.

A session now notes its page's address, and `GET /v1/session` lists its person's others. The tab that signs out opens each such address for a moment, leaves the ids in its storage, and comes back.
A tab there that has one of them signs itself out. A frame would not do, since browsers give it storage of its own. While an address does not answer, the page says so and keeps trying, until somebody signs in there.

The test has real Keycloak, three nodes and a second browser, which stays signed in.
