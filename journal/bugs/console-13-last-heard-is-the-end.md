# After an End, "last heard" is the time of the End, and the panel says Live for some seconds

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `corrections.test.ts`, "an End whose reply is lost"

A correction is kept as an observation, and the panel counted its sensor. It no longer does. The track's record was read only every 4 s, and is now
also read at once after a correction, and when the track leaves the view.
