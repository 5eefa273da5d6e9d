# Playback has shown a ship twice, outside its box, or 300 m behind

- State: open
- Kind: reads
- Found by: the outside audit, and trials on real nodes
- Test: none, since none is traced, and a model of the last gave the right answer

- After a shard is wiped, a ship that had been handed to it is in playback twice, and a restore lists all earlier time as a gap.
- After a vouch for old disks, playback listed nine tracks outside its box, and a `track` filter gave 40 rows where the judge expected none.
- Playback up to the present stopped a ship that reports once a minute at her last trail point, up to 300 m behind.

One more is known from the code: if a cell moves during a ship's silence, [her next point can be missed](../who-was-there.md).
