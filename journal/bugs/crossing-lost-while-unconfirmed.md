# A crossing raises nothing if its track changes shard or worker while unconfirmed

- State: fixed
- Kind: rules
- Found by: an independent test of the watch's work
- Test: `GeometryTest.alertsFollowTheTrueWayHoweverItIsSampled`

The last judged place was only in memory, and a new shard or worker took an unconfirmed track's present place for it. About 11 of 400 aircraft were missed after a restart.

Each update that cannot be judged yet is now a small row on its track, beside one for the last judged place (`Ways`). They are judged in order once the track is live. A track keeps 16, and drops the one that its neighbours explain best.
They are not in the row with the holds, since that can be large, and waiting must be cheap. It costs a row for each unconfirmed update while there are rules. A track that leaves a zone while unconfirmed keeps its alert until that is judged.
