# A restore that overlapped a scheduled backup failed, and could not be run again

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `RestoreCommandTest`

The backup deleted the versions that it had replaced, among them the tables that the restore loads last. Run again, the restore offered the folder's
new manifest, which the half-filled cluster refused as another backup.

A restore now first writes a copy of its manifest into the folder, as `restoring-TIME-MARK`. Backups keep the files that any such copy names. If the
cluster refuses the newest manifest, the restore offers those copies, and carries on with the one that is taken. It deletes its copy when it has finished.

A lock alone was ruled out: it stops the old cluster's backups for hours, and does not outlast an interruption. It is used only where the restore
cannot write to the folder, which left [another bug](read-only-restore-cannot-resume.md). A restore that is given up leaves its copy, which holds on to one
version of the tables and open segments. Backups by 0.8.0 or earlier do not heed the copy.

Two of the tests failed before the fix. The case that showed it passes on real processes. An interruption was run only against a stand-in server.
