# `feed` replays a recording among the real ships without asking

- State: fixed
- Kind: feeds
- Found by: trying a usual installation
- Test: `exercise.test.ts`

Old positions were stored on real ships' tracks, under the real receivers' names. `feed` now asks the cluster when it last heard a sensor, and needs `--mix-with-real-traffic` if that was within ten minutes.
A file on the feed's machine tells its own replays from that. So real reports that begin while a replay is running do not stop a second replay from the same machine.
