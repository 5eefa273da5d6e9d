# With Keycloak, signing out also ends the person's other sessions

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.onlyAPersonsLastSessionIsRevokedAtTheProvider`

Revoking one refresh token revoked all of that browser's, as RFC 7009 allows. Now an ended session's token is revoked only if its person has
no other session. Otherwise the cluster deletes it, and the provider lets it expire. Keeping it to revoke later would let one person fill
the table.
