# A search by part of an identity can miss an ended track, and not say that it is incomplete

- State: fixed
- Kind: reads
- Found by: the audit
- Test: `CorrectionsTest.aMergeIntoATrackThatFallsSilentCanBeUndone`

A search goes by a track's last row. Undoing a merge can end the survivor and give its identity to another track, and `Relics.undo` took the identity away before that last row was written.
The row now has it. A track that ended so under an earlier release is still not found by part of its identity.
