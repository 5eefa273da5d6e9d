# The names of only about 65,000 ships were kept, where 100,000 are promised

- State: fixed
- Kind: data
- Found by: an independent check of clients' records
- Test: `NameWriterTest.aHundredThousandShipsKeepAllTheirPartsHoweverManyCameBefore`

Of 90,000 ships with a name, a callsign and a size, a third lacked a part. The limit was from before sizes were kept, and each part has a key and a
header of its own.

The names now have 16 MiB, which leaves 100,000 ships with the longest AIS names after a tenth has been forgotten. Parts of one age are forgotten ship
by ship. Two nodes can no longer each forget a tenth at once. The controller's state can now reach about 17 MB, which every node keeps and saves.
