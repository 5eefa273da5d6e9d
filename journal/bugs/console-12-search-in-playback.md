# Search in Playback goes to a ship's newest position, where the recording lacks it

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`, "search goes to where an object was"

Search looked only in the area that was loaded, and otherwise went to where the ship is now. It now asks the history for that identity, or for the trail
of a track without one, and goes to its place at the playhead, or to its first appearance. If the period lacks it, the page says so and stays.
