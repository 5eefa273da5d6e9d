# An alert names its zone by an id that the console shows nowhere else

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `storm.test.ts`

The console now looks up the name, one zone at a time, and keeps it for a minute. A zone with no name, or a deleted one, goes by its id.
