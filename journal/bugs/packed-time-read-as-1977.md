# A time such as 240314091510 was read as milliseconds, and so as 1977

- State: fixed
- Kind: feeds
- Found by: a review of the fixes for times
- Test: `TimestampsTest.guessesAtNothingElse`

Any number from 12 digits up passed for milliseconds since 1970. With twelve digits that count ends in 2001, before any log of AIS. Nothing tells
YYMMDDhhmmss from DDMMYYhhmmss or YYYYMMDDhhmm, so such a row is now skipped, and counted as having no readable time.
