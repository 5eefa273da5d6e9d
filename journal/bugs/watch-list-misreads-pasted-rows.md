# A pasted watch list can list a ship twice, or take a coast station's shortened MMSI for an IMO number

- State: open
- Kind: console
- Found by: an independent test of the console
- Test: `typed-identities.test.ts`

- A row with both an IMO number and an MMSI makes two entries, so the ship raises two identical alerts. Dropping either would miss a ship that changes her MMSI, or states no IMO number. Left to try: one alert for both.
- An MMSI that has [lost its leading zeros](watch-list-takes-impossible-numbers.md), and then begins with 5, 6 or 7, passes for an old ship's IMO number one time in ten.

A phone number was also taken for an MMSI, and `237O55O30` for a name. Both are now refused, or left out if [the heading](watch-list-refuses-usual-columns.md) names another column.
