# Playback can show a new ship some seconds before it was on any screen, if late reports came for that time

- State: fixed
- Kind: reads
- Found by: the outside audit
- Test: `FirstShowingTest.aLateReportFromTheSameMinuteDoesNotAdvanceIt`

A track that went live at its fourth plot was played back from its second, 5 s before. The positions were true. No fault is needed.
In a run with faults on a busy machine, 43 of 1,269 tracks were played back 3 to 15 s early.

A minute notes no phase for a track that looks the same throughout, which then counts as shown since its first point. A revision can add a point before the
first update that was shown.

When a revised trail begins before the plain one, `Minute` now dates the first phase by the plain one. The earlier points stay in the trail.
It costs such a track about 12 bytes in that minute. Minutes that 0.8.0 or an earlier release recorded stay as they were, since they do not say which points were revised.

The audit passed with a backup, a restore and cell moves, and no storm. Its whole suite of crashes was not judged: on two cores its last backup timed out.
