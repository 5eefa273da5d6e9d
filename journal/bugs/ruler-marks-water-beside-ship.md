# The ruler gives a closest approach to still water beside the ship that was clicked

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `areas.test.ts`

Selection took labels and 16 px, and the ruler 8 px. Now they pick alike. The reading names both ends, stays in the chart's corner, and
follows a live track that is off the screen by asking for its record.
