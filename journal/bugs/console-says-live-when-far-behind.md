# On a slow tunnel the console falls half a minute behind, and says LIVE

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `distress.test.ts`, "a link that falls behind says so", and `trust.test.ts`

The page set its clock by each frame, also backward, so the time that a frame spent in a buffer on the way never counted.

The clock now runs on from the quickest frame, and a later frame's delay adds to the picture's age. Two things still set it back: a stream whose own
time goes back, and a new stream, whose frames cannot be older than the request. So a node with another clock raises no warning. A lagging stream is
now also replaced when there is only one node, which drops what is queued.
