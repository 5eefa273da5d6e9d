# The console misreads a longitude that lacks a nought, and refuses many usual ways to write a position

- State: fixed
- Kind: console
- Found by: a trial of the MAYDAY form with positions from charts, notices and maps
- Test: `position.test.ts`

`5130.5N 0012.5E` was read as 12.5° east, 850 km from the 12.5′ that was meant, and a latitude alone, `33 40.1`, as 33° north and 40.1° east.
Both could be read in two ways, and are now refused.

Fourteen further spellings were refused, such as the Admiralty's `33°40'.1N`, NMEA's `3340.100,N`, `Lat: … Long: …` and a map's `(33.668, -118.29)`.
All are now read. No release had the parser.
