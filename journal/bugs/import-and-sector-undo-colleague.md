# An import or a sector's new shape undoes a colleague's change

- State: fixed
- Kind: console
- Found by: an independent test of the clients
- Test: `orders.test.ts`

Neither had a condition. A replacing import now sends the `ETag` of the listing on which its question rested, and a sector is drawn or
deleted with its own `etag`. The controller checks both, as for one zone.
