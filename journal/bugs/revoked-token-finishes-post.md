# A revoked token saved reports for up to 30 s, on posts that it had begun

- State: fixed
- Kind: access
- Found by: an independent test of the operator's tools
- Test: `GreedyClientsTest.aBodyThatComesAfterItsTokenIsRevokedIsNotSaved`, `GreedyClientsTest.aLongReplyEndsWhenItsTokenIsRevoked`

A head was sent, the token was revoked, and a body that came 14 s later was saved. Observations had a way of their own to receive a body, which
skipped the second check of the token. That check also did not wait for a node that was catching up.

All posts now take one way, which runs the whole check again when the body is whole. Observations are checked once more just before they go to the
workers, and a read just before its reply. A revocation cuts long replies as it cuts streams, and without waiting for the reader. A request that is
under way on a node that loses touch now gets 503.
