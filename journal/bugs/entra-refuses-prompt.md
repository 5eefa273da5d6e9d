# Nobody can sign in through a provider that takes only one `prompt`

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `SessionsTest.theSignInPageAsksForAFreshLoginWithOnePrompt`

The sign-in page was asked for with `prompt=login consent`, and Entra ID is reported to refuse a list. OpenID Connect wants `consent` for
offline access, and gives `max_age=0` the meaning of `login`, so those two are sent. It was tried against Keycloak and a stand-in with that
rule, and not against Entra ID.
