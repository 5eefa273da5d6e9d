# After a restore with a gap, ships that had left the screens in it were played back as live after it

- State: fixed
- Kind: reads
- Found by: an independent test of backups
- Test: `PlaybackTest.aShipThatEndedInAMinuteThatARestoreLacksIsNotShownAfterItButASilentOneIs`

Their ends were in the lost minute, so playback took them for silent ships that were still shown.

Every track gets another update within 32 minutes. So near a gap, playback reads that far ahead, and ends a track at the gap if nothing of it follows.
Ending all tracks at the gap would have dropped ships at anchor, also those of shards that lost nothing.

**The cost.** A playback in the 32 minutes after a gap reads 32 minutes more. A track that is silent from before the gap until the backup cannot be told from one that ended in it, and is [shown only if it is in distress](silent-ship-lost-after-gap-in-restore.md).
Nor is one whose next report is over 3 km outside the box.
