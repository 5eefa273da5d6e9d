# A vouch for old disks can revive revoked tokens and ended sessions

- State: open
- Kind: access
- Found by: a review of the journal
- Test: `StateKeeperTest.aSignOutThatARewoundControllerLacksIsGivenToItAgain`

A node that remembers a revocation [gives it to the controller again](revocation-lost-by-vouch.md). But an ended session leaves no mark,
which is what the test shows, and if every disk is old then no node remembers anything. Check `token list` after a vouch.

Left to try: after a vouch for the controller, end all sessions, and suspend issued tokens until an admin confirms them.
