# Once the table of names is full, playback shows a renamed craft under a name from another time

- State: fixed
- Kind: reads
- Found by: a review of the fix for former names
- Test: `NameWriterTest.whenTheTableIsFullAForgottenNameLeavesItsTimeNameless`

Former names go first for room, and with them went the knowledge that there had been any. They now leave a mark with the time of the last renaming, and a craft is
nameless before that. The mark goes only with the craft's present name.
