# Views kept a ship's old name until its next report

- State: fixed
- Kind: reads
- Found by: an independent check of clients' records
- Test: `RestateTest`, `ViewTest.aNewScreenHasAQuietShipsNewNameAndAnOpenOneGetsItWithTheNextVersion`

A ship at anchor reports every three minutes. Its new name was in `/v1/tracks` at once, but neither in open views nor in new ones. A view's copy of a
name was refreshed only with a new version of the track.

The copy is now refreshed every second, which serves new views. An open view could have been sent the same version again, but versions must strictly
increase. So 3 s after a name changes, the track's worker publishes it under a new version, which also tells readers of `/v1/updates`. It costs one
update for each changed name. If the worker is replaced just then, open views wait for the next report.
