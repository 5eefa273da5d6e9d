# The outside audit does not judge names, search, playback or the binary view, and passes over a reused `seq` that it cannot read back

- State: open
- Kind: tests
- Found by: a review of the tests
- Test: none yet

Several bugs hid there. The judges have not been written yet.
