# With over 200 alerts waiting, the list opens at its last row, and jumps back there

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `storm.test.ts`

Each of the gravest rows scrolled itself into view when it was first drawn, so the last won. Now the list scrolls only to the first alert
that is new among the gravest.
