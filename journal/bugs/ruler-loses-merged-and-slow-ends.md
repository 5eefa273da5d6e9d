# The ruler loses its reading when an end is merged, or reports once a minute

- State: fixed
- Kind: console
- Found by: trying the console as officers would
- Test: `areas.test.ts`

An end kept the id that had been merged away, and was given up after 30 s of silence. It now goes on with the survivor, and the reading says for how long it has been reckoned.
