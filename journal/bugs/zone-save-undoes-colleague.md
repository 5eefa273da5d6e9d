# Saving a zone undoes a colleague's change, or brings a deleted zone back

- State: fixed
- Kind: data
- Found by: an independent test of the console
- Test: `orders.test.ts`

The form saved a whole copy that was up to 15 s old, and the server took anything. Reads of one zone or list now give an `ETag`, a hash of
what is stored. A write with `If-Match` or `If-None-Match` is checked by the node, and again by the controller as it commits, and gets 412
if the copy is stale. A write that finds its own result passes, so it can be sent again. The form reads the zone as it opens. Writes without
those headers are as before. It costs one more read for each edit, and a delete now waits for a current copy.
