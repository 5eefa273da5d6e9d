# Tracks that have over 32 MiB of alerts and notes between them cannot change shard in one step

- State: fixed
- Kind: stalls
- Found by: a review of the code
- Test: `TablesTest.soDoesOneTrackThatHasThemAll`, `TablesTest.theNextWorkerSendsOnTheRowsThatATrackHasLeftBehind`

A track's rows all left in the same record as the track. With about 340 alerts of 100 full notes each, the step failed.

A record now takes 8 MiB of them, distress first. The rest follow in later records, as rows without a track do, and join their track there. Meanwhile a row says where the track has gone, for the shard's next worker.
