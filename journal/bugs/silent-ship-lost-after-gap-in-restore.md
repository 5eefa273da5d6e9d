# After a restore with a gap just before the backup, playback omits a ship that was silent from before the gap until the backup

- State: open
- Kind: reads
- Found by: an independent test of the fixes
- Test: `PlaybackTest.soIsAnyOtherShip`

It came with [the fix for ships that ended in a gap](playback-ghosts-after-gap-in-restore.md). Such a ship cannot be told from one that ended there, and the reply does not say that it is in doubt.

The test showed it for a casualty, which is mended: in doubt, a ship in distress is shown (`aCasualtyThatIsSilentFromBeforeAGapUntilTheBackupIsShownAfterIt`). So one whose alarm did end in the gap is played back until the backup.
For other ships it lasts up to ten minutes. A reply could leave that time out of what it claims. That has not been tried.
