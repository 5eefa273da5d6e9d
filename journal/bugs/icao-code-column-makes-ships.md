# A table of aircraft under the heading "ICAO code" was read as nameless ships

- State: fixed
- Kind: feeds
- Found by: a trial from outside
- Test: `CsvHeadingsTest.aTableOfAircraftGivesAircraft`, `CsvHeadingsTest.identitiesUnderAnUnknownHeadingAreNotDropped`

Each column had a fixed list of names. For identities, squawks and statuses, words that only say whose a code is, or that it is one, are now passed over.
No list is complete, so the cells have the last word: a table with no column of identities is refused if another column looks like one in its first 20 rows.
