# An interrupted restore from a folder that it could not write to had to begin anew if a backup had run since

- State: fixed
- Kind: data
- Found by: reading the fix of another bug
- Test: `RestoreCommandTest.soDoesOneThatCannotWriteToTheFolder`

This was what remained of [an earlier bug](restore-beside-backup-cannot-finish.md). Such a restore cannot leave the file that keeps its versions. A backup between two
tries replaced the manifest, which the new cluster then refused with 409. Nothing was lost, but it had to be wiped.

The restore now keeps that file in `~/.harbor-watch/restores/`, with copies of what the next backup would replace: the open minutes and segments, and the
tables other than tokens. It deletes them when it has finished.

Carrying on with a later state of the folder was ruled out. The cluster would then hold two versions of each open minute, and count their reports twice.

**Limits.** The next try must be by the same user, and name the folder by the same path. If the home folder cannot be written to either, the restore says so before it begins.

On real processes, a restore from a read-only mount was killed, and two backups ran. Run again, 0.9.0 got 409, and this release restored every saved observation once.
