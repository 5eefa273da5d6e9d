# Undo answers 503 for an End that was never carried out, and its row still says Ended

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `CallsTest.anUndoOfATrackThatWasNeverEndedIsAlwaysSettled`, `corrections.test.ts`

A read that finds the track on the screen does not wait for the other shards, which the endpoint took for their silence. It now answers 404, and the console then strikes the row out.
