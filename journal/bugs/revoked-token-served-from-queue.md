# A revoked token's waiting requests still read tracks and write zones

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `DeedsTest.whatWaitsItsTurnIsNotDoneOnceItsTokenIsRevoked`

Behind fifty costly previews, a search and a zone waited for up to 48 s, and were carried out after the revocation had been confirmed. The token was last checked when the body had come, and only a GET counted as a read.

`Replies.after` now checks the token before and after queued work, and `Audit` after the wait for a deed's commit. Zones and notes check it as they write. A search by POST counts as a read, so a revocation cuts it.
