# After a cluster has lost a ship's new name, a restore brings that back even if the old one has been posted again since

- State: open
- Kind: data
- Found by: an independent test of the fixes
- Test: `LostNamesTest.butNotOverTheOldOneIfThatWasPostedAgain`

It came with [the fix that keeps a backup's newer name](backup-drops-newer-name.md), which was the worse bug. Both names are kept, and the next post mends the live one. Playback has the wrong one until then.

A name that is posted unchanged is written only once a day, so the table cannot show that it was heard after the loss. Writing each name's first repeat after a vouch should cure it. That has not been tried.
