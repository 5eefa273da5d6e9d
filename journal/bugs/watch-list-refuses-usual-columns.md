# A pasted watch list was refused whole if it had a call sign, a row number or a date

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `typed-identities.test.ts`

So was one with a length, a "-", or a name such as OCEAN 2000. A cell was passed over only if it had a letter and no four digits in a row.

The heading now chooses the columns. Without one, a cell counts only if it has the form of a number or an identity, sound or spoilt.
