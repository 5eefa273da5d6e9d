# A vouch for old disks can revive an ended session that has no mark, until its next review

- State: open
- Kind: access
- Found by: an independent reading of the changed tests
- Test: `StateKeeperTest.soIsASignOutWhoseMarkIsGone`

A node [ends a session again](vouch-revives-tokens.md) only if its sign-out has a mark. It has none once a thousand later sessions have ended, if a node of 0.12.0 ended it,
or if the registry was full before `finalize`. This was not run on real processes, and no fix has been tried.
Without a mark, a node would have to tell a session that it saw end from one that began while it was away.
