# Groups are never checked again if the provider refreshes without an ID token

- State: fixed
- Kind: access
- Found by: a review of the journal
- Test: `SessionsTest.withoutAnIdTokenGroupsComeFromUserInfo`

The groups of the sign-in were kept for good. Now the node asks for the user info, where a missing claim means no groups. If there is no
user info either, the session counts as unchecked, as in an outage. It was tried against a stand-in only.
