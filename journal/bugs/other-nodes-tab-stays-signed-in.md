# Signing out leaves a tab signed in if it has another node's page

- State: open
- Kind: access
- Found by: a review of the fix for other tabs
- Test: `people.test.ts`

A browser shares no storage between two nodes' addresses, and the cluster cannot tell which sessions are in one browser. 

Ending all of a person's sessions that have the provider's same `sid` was tried against Keycloak 26, with its cookies kept, and the other tab stayed. The
likely cause is that Keycloak drops its browser session once it has given an offline token. Ending all of the person's sessions would darken their other screens.
