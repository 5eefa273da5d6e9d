# Playback can give no name for a craft that had one

- State: open
- Kind: reads
- Found by: the audit
- Test: none in the suite; `audit local --storm 1000 --seed 418300 --upgrade-from OLD --faults backup upgrade kill backup` on three cores showed it in one run

One playback gave nine drones their callsigns and no names, though each had a saved name at its `to`. The reply was slow, since [history was starved](history-starves-on-busy-cores.md).

It is not traced. Each drone is renamed about every 10 s, and an identity keeps only about twenty former names, so the name may have gone while the request waited. If so, it is that stated limit, and the `names` judge must learn it.
