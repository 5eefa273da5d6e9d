# A takeover within seconds of a vouch could undo a merge across a shard edge

- State: fixed
- Kind: picture
- Found by: a review of the fix for vouches
- Test: `LastingCorrectionsTest.aMergeAcrossABorderOutlastsNewIdsAndATakeoverAtOnce`

This is what remains of [vouch-undoes-merge](vouch-undoes-merge.md). The table of new ids is only in the worker's memory. If the survivor's shard changes its worker before the other shard
has asked, the merged object is shown again, and the survivor keeps the name that was lent to it. It was seen only in the test, and not on real processes.

No fix was tried. The table would have to be part of the shard's committed state.

It became part of that state before 0.9.0 (`NewIds`, and `RepairTest.laterWorkersLearnTheNewIdsForAsLongAsAMergeHolds`), but this file was left open.
