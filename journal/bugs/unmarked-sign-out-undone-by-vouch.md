# A vouch for old disks can revive an ended session that has no mark, until its next review

- State: fixed
- Kind: access
- Found by: an independent reading of the changed tests
- Test: `StateKeeperTest.soIsASignOutWhoseMarkIsGone`

A node [ended a session again](vouch-revives-tokens.md) only if its sign-out had a mark, which it lacks after a thousand later ones, or if 0.12.0 ended it.

A session now notes the registry's last leap as it begins. A node whose own state is no ancestor of the controller's ends every session that it lacks, unless that began after a leap which it never saw.
One that 0.12.0 wrote has no such note, and is ended too. The marks stay, since a leader of 0.12.0 records no leaps.

On three real nodes, after 1,050 later sign-outs and a vouch, the returning node ended the revived session and no other.
