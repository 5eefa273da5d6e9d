# A cut-off node answered 401 to a valid new token, so feeds and backups exited

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `TokenDoubtTest.aTokenThatIsTooNewForThisNodeNeverGets401`

The node looked the token up before it asked whether its list could be old, and clients take 401 as final.

Swapping the two tests would leave the 1.5 s that it takes to notice a cut, and any node that is slow to fetch. So a node now calls a token unknown only after
a [barrier](revoked-token-after-crash.md) that it asked for after the request came. Without one it answers 503. A token that it knows to be revoked gets 401 at once.

**Cost.** A wrong token is refused one commit later, and gets 503 while the controller is down. Such requests share their barriers, ten a second at most for each node.
