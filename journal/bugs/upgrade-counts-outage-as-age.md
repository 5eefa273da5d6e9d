# An upgrade from 0.6.0 counts an earlier outage as age, and can delete observations that were to be kept

- State: fixed
- Kind: data
- Found by: a reading of the code
- Test: `OldCheckpointTest.anOutageBeforeTheUpgradeAgesNoObservations`

History ages only while its shard runs. The migration gave old segments their ages from their times alone, unless time had stepped back. So after a week's
outage, or a leap of the clocks, everything before it was at once older than `history_hours`.

The old checkpoint has the shard's timeline, and the migration now asks that. A cluster that 0.7.0 has already migrated keeps the ages that it got.
