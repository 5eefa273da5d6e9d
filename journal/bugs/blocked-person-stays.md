# A person whom the provider blocks with `interaction_required` stays signed in

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.everyRefusalOfThePersonEndsTheSession`

Only `invalid_grant` was taken for a no, and every other error for an outage. Now each error of OAuth and OpenID Connect that is about the
person ends the session, and gives 401 at sign-in. Errors about the client end nothing. It was tried against a stand-in only.
