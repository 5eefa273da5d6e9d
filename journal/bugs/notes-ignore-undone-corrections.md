# After a merge or an End is undone, a boat's note is on the other ship, or gone

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: none yet

From reading: a note follows `mergedFrom` and the identity, and neither leads to the track that an undo makes for a boat with no identity.
Not yet attempted.
