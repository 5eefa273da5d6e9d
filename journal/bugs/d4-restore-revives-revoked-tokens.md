# A restore brings back tokens that were revoked after the backup was made

- State: open
- Kind: access
- Found by: the project's own review of its limits
- Test: `TokensTest.aRestoreIntoANewClusterRevivesNoTokenThatWasRevokedSinceTheBackup`, expected to fail

The only record of such a revocation is lost with the cluster. A restore can therefore bring back all of the backup's tokens or none, and with none every sensor is locked out
in a disaster. We kept the first. What is left to try is to restore only the sensors' tokens unless asked, which would change the documented recovery.

Two other ways to revive a token are closed. A cluster whose data folders were all emptied [no longer starts afresh](founder-founds-again.md).
A restore leaves revoked what was revoked in the new cluster (`TokensTest.aRestoreRevivesNoTokenThatWasRevokedHere`).
