# A click is lost in silence if its row moves during the press

- State: fixed
- Kind: console
- Found by: an independent test of the clients
- Test: `storm.test.ts`

A colleague's acknowledgement moved the rows, so press and release fell on different buttons, and the browser gave neither a click.
`SteadyList` now notes a press, and says that it did nothing if it is released in the same place with no click.
