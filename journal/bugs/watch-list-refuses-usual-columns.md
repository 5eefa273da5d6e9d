# A pasted watch list is refused whole if it has a call sign, a row number or a date

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: `typed-identities.test.ts`

So is one with a length, a "-", or a name such as OCEAN 2000. The message names no row, and at times blames the wrong cell.
`identitiesIn` passes over a cell only if it has a letter and no four digits in a row. It does not use the heading to find the column.
