# An incident's player does not draw a ship that passes between two reports

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`

`Recording.moversAt` ignored `crossings`. It now draws the ship on its way between their ends.
