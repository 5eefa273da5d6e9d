# An interrupted restore from a folder that it cannot write to must begin anew if a backup has run since

- State: open
- Kind: data
- Found by: reading the fix of another bug
- Test: `RestoreCommandTest.soDoesOneThatCannotWriteToTheFolder`

This is what remains of `restore-beside-backup-cannot-finish`. Such a restore cannot leave the file that keeps its versions. It holds the folder's
lock while it runs, but a backup between two tries replaces the manifest. The new cluster then refuses it with 409, and has to be wiped. Nothing is lost.

The fix left to try is to let a cluster carry on with a later state of the same folder. That needs proof that trails which were loaded as of two
different times are played back rightly. There was no time for it.
