# The upgrade from 0.9.0 drops a shard's casualties beyond 1,000, and no alert counts them

- State: fixed
- Kind: distress
- Found by: an independent test of backups and upgrades
- Test: `DistressSignalsTest.casualtiesOfAnEarlierReleaseThatHaveNoRoomAreCounted`

They were refused room without being counted. They now go into a storm's alert, like any other call. Restored alerts no longer share their room.
