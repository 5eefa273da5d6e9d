# After a merge or an End was undone, a boat's note was on the other ship, or gone

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `corrections.test.ts`

A note followed `mergedFrom` and the identity, and neither leads to the track that an undo shows for a boat with no identity. A merge or an End now
writes that suppressed track's id into the note, as its heir. Once the heir is shown, the note is its alone. The write is tried again before an undo.
Neither waits over 2 s for it, since corrections must work without the controller.
