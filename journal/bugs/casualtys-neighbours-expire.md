# With no archive, a casualty's trail and the ships around it can expire within 40 minutes

- State: open
- Kind: data
- Found by: a review of the records
- Test: `CasualtyRecordsTest.soDoThoseOfTheShipThatRanItDown`

A cluster has no archive by default, and a hold needs one. At full load, the default `history_gib` is used up in 40 minutes to 3 hours, whatever `history_hours` says.
Only [the casualty's own observations](../casualties-without-an-archive.md) are copied. Its trail goes, and so does the record of a ship that ran it down. Reads name the gap, but nothing warns the officer beforehand.

Copying a whole hold was estimated at over 2 GB. Not tried: copying only the nearest ships, and a warning on the alert.
