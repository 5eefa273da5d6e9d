# A pasted watch list can gain a phone number, list a ship twice, or drop a mistyped MMSI in silence

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: `typed-identities.test.ts`

Each of these is answered "Saved."

- A row with both an IMO number and an MMSI makes two entries, so the ship raises two identical alerts.
- Any nine digits are taken for an MMSI, such as the phone number `912345678`.
- `237O55O30`, with letters for zeros, is taken for a name and dropped. So is a column of reasons.
- An MMSI that has [lost its leading zeros](watch-list-takes-impossible-numbers.md), and then begins with 5, 6 or 7, passes for an IMO number one time in ten.

`identitiesIn` judges each cell alone, and knows nothing of rows or columns.
