# One failed fetch of the provider's keys signs everyone out, if refresh tokens rotate

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.aNewRefreshTokenIsKeptThoughItsIdTokenCannotBeVerified`

The new refresh token was dropped with the ID token that could not be verified. Now it is saved first. The session keeps its rights, and
counts as unchecked until an ID token is verified.
