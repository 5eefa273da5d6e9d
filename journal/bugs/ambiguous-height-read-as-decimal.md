# A height of "12,500" is read as 12.5 beside a position in whole degrees

- State: fixed
- Kind: feeds
- Found by: an independent test of the clients
- Test: `AisCsvDecoderTest.aHeightThatMayBeThousandsOrDecimalsIsLeftOut`

The row's position shows a table's decimal mark, and whole degrees show none. Such a height is now left out, and the user is told.
