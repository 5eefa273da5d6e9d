# If every disk is put back to before a revocation, the token works again

- State: unavoidable
- Kind: access
- Manual: security.md
- Found by: a review of the journal
- Test: none

Such a start has the same bytes as one after a power cut, so no node can tell that anything is missing. Suspending all tokens after each power cut would shut out the sensors, and so distress, until an admin came.
