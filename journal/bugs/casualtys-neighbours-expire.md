# With no archive, the record of a ship that ran a casualty down could expire within 40 minutes

- State: fixed
- Kind: data
- Found by: a review of the records
- Test: `CasualtyRecordsTest.soDoThoseOfTheShipThatRanItDown`

A cluster has no archive by default, and a hold needs one. At full load, the default `history_gib` is used up in 40 minutes to 3 hours, whatever `history_hours` says.
Only [the casualty's own observations](../casualties-without-an-archive.md) were copied.

Copying a whole hold was estimated at over 2 GB. Now the ten tracks that came nearest in the ten minutes before the call are copied too, for the same hours. They have a room of their own, so they push out no casualty's record.
Finding them reads ten minutes of one shard's observations, once for each call, and at most ten calls take a turn at once. A flood's calls take none.

Trails are not copied, since `harbor-watch track` makes them again from the observations. All else in the 10 km needs an archive, and reads name that time as a gap.
