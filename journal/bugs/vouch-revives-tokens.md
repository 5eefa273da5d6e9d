# A vouch for old disks can revive revoked tokens and ended sessions

- State: fixed
- Kind: access
- Found by: a review of the journal
- Test: `StateKeeperTest.aSignOutThatARewoundControllerLacksIsGivenToItAgain`

A node that remembers a revocation [gives it to the controller again](revocation-lost-by-vouch.md), but an ended session left no mark. The last thousand now do, in a table of their own,
and are ended again in the same way. The test's set-up gained that mark. An older one ends at its next review, since the provider was told.

If [no disk remembers](revocation-on-no-disk.md), nothing can.
