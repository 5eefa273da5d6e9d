# A corrected track's panel overflowed sideways, and so did Health with a node down

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `corrections.test.ts` and `frozen.test.ts` in the browser

No table cell could wrap. A correction is listed as a sensor with a long name, and the nodes that stay up work on more shards. Those cells wrap now.
