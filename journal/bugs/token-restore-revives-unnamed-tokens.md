# `token restore` let in every token that had been revoked since the backup, unless the operator remembered it

- State: fixed
- Kind: access
- Found by: a review of the manual's limits
- Test: `BackupTest`

The command took all of a backup's tokens but those after `--except`. After a disaster, the record of revocations is lost with the cluster, so the default was the unsafe one.

It now lets in only the tokens named after `--only`, and refuses to run without it. `--list` shows their ids. Restoring them as suspended would have needed a new state of a token, which nodes of 0.14.0 would not know.
