# Follow stayed on when a link was pasted, and pulled the map away

- State: fixed
- Kind: reads
- Found by: an independent test of 0.9.0
- Test: `links.test.ts` in the browser

Only dragging ended it. A pasted link and the arrow keys now do too.
