# Tables within their own limits filled the registry, and then no token could be revoked

- State: fixed
- Kind: access
- Found by: an independent test of the limits
- Test: `ControllerTest.noFullTableKeepsATokenFromBeingRevokedOrThatDeedFromBeingLogged`

All tables but the zones shared 24 Mi characters, which is less than their own limits add up to, and a revocation adds one.

Each table now has that room for itself. An edit that frees room is never refused, nor is one that only changes tokens. Until
`finalize`, the other tables stay within what 0.12.0 takes, but tokens and deeds do not wait for them.

A restore of tokens could also overwrite a revocation that came just before it. Adding a token now expects it to be unrevoked
(`TokensTest.aTokenThatIsAddedAgainStaysRevoked`).

The finder's case no longer runs as written. It waits for 8,100 holds, and one sender's 8,100 calls now share 6,000. With that wait left out, it passes.
