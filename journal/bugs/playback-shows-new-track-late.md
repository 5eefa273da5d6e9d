# Playback lacked a new ship's first seconds, if a late report came from the minute before

- State: fixed
- Kind: reads
- Found by: the outside audit
- Test: `FirstShowingTest.aLateReportFromTheMinuteBeforeDoesNotDelayIt`

A ship that had been live for 21 s was played back only from then on. No fault was needed.

A late report revised the trail in the minute before the track was first shown. That minute noted the track as live since the revision. `Presence` then
dropped the next minute's phase as more of the same, though it began earlier. It now keeps such a phase. Nothing stored changes, so old history is mended too.

In history from 0.8.0 or earlier, a track that this bug delayed can be [early](playback-shows-new-track-early.md) instead, since the phase that is kept begins at its first point.
