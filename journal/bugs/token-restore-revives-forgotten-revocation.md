# `token restore` brought back a token that the same cluster had revoked under 0.6.0

- State: fixed
- Kind: access
- Found by: an independent test of upgrades
- Test: `TokensTest.norOneThatAnOldReleaseRevokedByForgettingIt`, `TokensTest.revokedTokensDoNotFillTheRegistry`

Releases before 0.7.0 revoked a token by deleting it. After an upgrade, `token restore` from an older backup let it in again, and said that what was revoked here stays so.
The same went for a revocation beyond the 1,000 that a cluster remembers.

A cluster now refuses the tokens that it does not know, by their ids, if it may have forgotten their revocation. That is so if both its founding and the backup are from before
0.7.0, or if it holds 1,000 revocations.

**The cost.** Such a cluster cannot have back a token that it lost in another way. Issue a new one. A new cluster takes the tokens of any backup, as before.

It was run on real processes, from 0.6.0 to this release and to 0.9.0.
