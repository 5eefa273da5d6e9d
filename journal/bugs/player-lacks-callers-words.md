# An incident's player lacks the caller's words and the outages

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `incident.test.ts`

Both were in its data. It now shows them.
