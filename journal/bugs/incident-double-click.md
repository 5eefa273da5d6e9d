# A double click on Export incident says that nothing was saved, and then saves

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `incident.test.ts`

A node makes one bundle at a time, and refused the second request. A second click now waits for the first. The body is read before a node
counts as having answered, so the next is asked if one dies.
