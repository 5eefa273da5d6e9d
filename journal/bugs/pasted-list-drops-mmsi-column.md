# A pasted watch list lost its MMSIs in silence if their column was headed `MMSI_No`

- State: fixed
- Kind: console
- Found by: an independent test of the fixes
- Test: `typed-identities.test.ts`

It came with [reading the heading](watch-list-refuses-usual-columns.md), and was in no release. One title that was understood, such as IMO, made all other columns count for nothing. With no heading, `237 555 032` passed for a name.

Titles are now matched more loosely, and another column counts if its kind of number has no column of its own. Grouped digits are refused.
