# A revoked token's waiting requests still read tracks and write zones

- State: fixed
- Kind: access
- Found by: an independent test of access
- Test: `AuditEventsTest.whatWaitsItsTurnIsNotDoneOnceItsTokenIsRevoked`

Behind fifty costly previews, a search and a zone waited for up to 48 s, and were carried out after the revocation had been confirmed. The token was last checked when the body had come, and only a GET counted as a read.

`Replies.after` now checks the token before and after queued work, and `Audit` after the wait for a deed's commit. Zones and notes check it as they write. A search by POST counts as a read, so a revocation cuts it.

The original case no longer makes a queue, since its costly shape is now cheap or refused. With 450 previews, a real node read and wrote 6 s after the revocation before the fix, and did neither after it.

The first version also checked each round of a stream, and so ended streams that should wait while a woken node catches up. `StaleTokensTest` caught that.
