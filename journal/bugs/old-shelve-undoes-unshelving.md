# A shelve that waited in a paused node undoes the end of that shelving

- State: fixed
- Kind: distress
- Found by: an independent test of the watch's work
- Test: `DistressSignalsTest.anOldShelveDoesNotUndoTheEndOfAShelving`

The last to arrive won. A shelve that names a version from before the last change of the shelving now changes nothing, and gets 409 unless it asks for what is already so.
