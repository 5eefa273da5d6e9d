# A revoked token could raise an emergency through a connection that it had opened before

- State: fixed
- Kind: access
- Found by: an independent stress test
- Test: `GreedyClientsTest.aBodyThatComesAfterItsTokenIsRevokedIsNotSaved`

The same bug as [revoked-token-finishes-post](revoked-token-finishes-post.md), found separately with a chunked body.
