# A backup that spanned a return to old disks played the minutes after it wrongly, and named no gap

- State: fixed
- Kind: reads
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.theSeamBetweenTwoHistoriesOfTheTracksIsAGap`

The folder has both histories, and playback reads up to 32 minutes back. So an end in the lost one hid a track that lived on, and a track of the lost one stayed on the screen.

A run sees the rewind by a shard that says it stood still during the last run. It notes a gap in the trails from that run to the new start. That ends the lost history's tracks, and
playback names the next 32 minutes as incomplete, as after any hole. A track that only the lost history ended can be missing within that gap; its observations are there.
