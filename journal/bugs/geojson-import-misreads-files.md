# Importing GeoJSON says "Saved." for nothing, misreads usual files, and replaces rules unasked

- State: fixed
- Kind: console
- Found by: an independent test of the console
- Test: `orders.test.ts`

The file went to the server nearly unread, and the chooser kept its file. `zone-import.ts` now reads names in any case and as numbers, takes
a MultiLineString of one line, and refuses by name an empty file, another encoding, a missing geometry and a line in several parts. It reads
all zones first, and asks before it replaces or doubles one.
