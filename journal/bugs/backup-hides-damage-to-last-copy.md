# `backup` silently deleted its damaged last copy of what a cluster had lost

- State: fixed
- Kind: data
- Found by: an independent test of the operator's tools
- Test: `BackupRunTest.aLastCopyThatCannotBeReadIsNamedAndKept`

After a rewind only the folder had a zone. With one bit of that file flipped, the next run dropped it and exited with 0.
`FormerEntries` passed over what it could not read, and its result replaced all of a table's versions.

A version that may have a last copy now stays in the manifest until it can be read, so each run names it and exits with 1.
The last run's own copy of names or alerts is kept only after a rewind, or while reading it fails. If it is damaged, it is copied again
with a warning: its bytes are of no use, and keeping it would fail every later run over a table that the cluster can replace.
