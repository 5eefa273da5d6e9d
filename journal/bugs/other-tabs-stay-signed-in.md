# Signing out leaves the person's other tabs signed in, and no page says whose name it acts under

- State: fixed
- Kind: access
- Found by: an independent test of the console
- Test: `people.test.ts`

Each tab has a session of its own. The browser's storage now counts each person's sign-outs, and a tab whose session began before the last one ends it. A count, unlike a message, also reaches a tab that was asleep. The top bar has the name.

[Another node's page](other-nodes-tab-stays-signed-in.md) is a bug of its own.
