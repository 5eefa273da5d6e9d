# Renaming a ship changed its name in earlier playback and exports

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `playback.test.ts`, "a ship that was renamed keeps its former name in earlier playback"

History takes a name from the directory when it is read, and the directory kept one for each identity, with no time.

A change of name or callsign now also notes the old one and the time, under one more key of the same table, so backups carry it. Playback gives the name as at its `to`,
and `former_names` for changes within the period. A read by id and search give today's name.

An identity keeps about twenty, and before those it has no name rather than a wrong one. Past names are the first to go when the table is full, and changes before
0.8.0 were not noted. In both cases playback gives the oldest name that is known.
