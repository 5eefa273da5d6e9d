# Signing out leaves a tab signed in if it has another node's page

- State: open
- Kind: access
- Found by: a review of the fix for other tabs
- Test: `people.test.ts`

A browser shares no storage between two nodes' addresses, and the cluster cannot tell which sessions are in one browser. The provider's `sid` claim could say, and has not been tried.
