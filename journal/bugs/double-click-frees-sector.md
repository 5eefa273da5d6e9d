# A double click on Take or Relieve left the sector with nobody

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`, "a double click takes a sector, and signing out with a token gives it up"

The button became Leave between the two clicks. The sectors are now in a `SteadyList`, which ignores a double click's second half, as the alerts and watch lists are.
