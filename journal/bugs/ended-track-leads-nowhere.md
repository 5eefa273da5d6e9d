# An ended track's panel did not point to the ship's new track, and search did not say in words which had ended

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `corrections.test.ts` in the browser: "an ended one points to the ship's new track"

The panel now lists each track on the screens that has the same identity. A track without an identity has no such pointer.
