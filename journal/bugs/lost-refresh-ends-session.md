# A person is signed out if the answer to a refresh is lost, and refresh tokens rotate

- State: open
- Kind: access
- Found by: a review of the fix for slow providers
- Test: `SessionsTest.aSessionOutlivesAnAnswerThatIsLost`

The answer holds the only token that still works. It is lost if the connection breaks or a proxy gives up after the provider has acted, if
it takes over 60 s (10 s while the node stops), or if the asking node is killed before it comes, or is away for over 75 s.

The provider then answers `invalid_grant` both for a person who should stay and for one who was disabled. Keycloak 26 was tried: its wording differs, but it gives no groups, and on seeing the
spent token it also revoked the access token, so user info tells nothing either. Keeping the session would keep a person whose role has gone. With *Refresh Token Max Reuse* at 1, the same steps kept the session.

A fault costs the sessions that each node was asking about, at most 16. It used to cost another every few seconds while answers went on being lost. A node now first probes with a made-up token (`SessionsTest.whileAnswersGoOnBeingLostNoFurtherTokenIsSpent`).
