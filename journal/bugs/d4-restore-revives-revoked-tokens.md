# A restore brought back tokens that were revoked after the backup was made

- State: fixed
- Kind: access
- Found by: the project's own review of its limits
- Test: `BackupTest.aNewClusterHasAllThatTheDestroyedOneHad`

The only record of such a revocation is lost with the cluster, so only the operator can know of it. `restore` let all of the backup's tokens in, and the manual said to revoke
some again afterwards. Until then a revoked admin's token could issue lasting ones.

`restore` now lets none in. `token restore FOLDER --except ID` does, at any later time, and refuses an id that the backup lacks, since a slip would revive a token.

**Cost.** Recovery has one more step. Sensors need the new cluster's addresses and `ca.pem` anyway.

The test that was expected to fail asked `Tokens.addAll` to leave out a token of whose revocation it could not know. `BackupTest` now tests the commands instead.

Two other ways to revive a token are closed. A cluster whose data folders were all emptied [no longer starts afresh](founder-founds-again.md).
What was revoked in the new cluster stays revoked (`TokensTest.aRestoreRevivesNoTokenThatWasRevokedHere`).
