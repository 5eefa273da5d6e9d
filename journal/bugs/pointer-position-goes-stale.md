# The pointer's position stayed as it was when a search moved the map

- State: fixed
- Kind: console
- Found by: a trial of the console
- Test: `areas.test.ts`

It was worked out only when the pointer moved. It now is whenever the map moves too.
