# A table's `IMO` column is ignored, so a watch list misses the ship

- State: fixed
- Kind: feeds
- Found by: an independent test of the feeds
- Test: `FeedTest.aTableGivesItsShipsVoyages`

No such columns were read. A table's IMO number, draught and destination now go with its names.
