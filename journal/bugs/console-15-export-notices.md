# Exports claim an expiry on a new cluster, erase their errors, and fail with one node dead

- State: fixed
- Kind: reads
- Found by: an independent test of the console
- Test: `outage.test.ts`, "an export goes on", and `playback.test.ts`, "a track's export"

`oldest` is also the start of a new cluster, so it does not prove that anything expired. The notice now says from when observations are kept.
A notice of a failure went when the picture next came back, so an officer who had looked away took the export for done. It now stays.
Playback and exports asked only the node that the picture came from, and now go on to the others.
